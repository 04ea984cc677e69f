# After a restart, the settlement of a cut stream was refused

- **Found by:** The test suite, by chance, in `tests/faults/test_cut_short.py`
- **How it showed:** `settle` said that a runner had only just come back, and may have carried out the call.
- **Cause:** The parked script's end was not yet saved, and its runner had not yet called the gateway that `settle` reached.
  A probe of 48 restarts saw the first twice and the second once, but never both.
- **Fix:** A call that may start early has no effect to look for, so its settlement only waits for the scripts to end.
  Nor can the script that parked have made the call since, so that one is only waited for too, unless a restore parked it.
- **Test:** `tests/protocol/test_settling.py`: only a call that can have an effect has to be looked at again, and the test after it.
- **Cost:** Not measured. Only `settle` runs this code.
