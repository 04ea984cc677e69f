# A local retry and a resume at once both made the run's side effects

- **Found by:** A model that tested the operator's tools
- **How it showed:** Of 24 killed runs that got both commands within about 0.1 s, five paid twice.
- **Cause:** `retry` read the record and made the new run before it locked the earlier one to warn it. An attempt that began between had no warning.
- **Fix:** `retry` keeps the run stopped from its reading of the record to its warning, and warns before the new run exists. None of 24 then paid twice.
- **Test:** `tests/client/test_local_turns.py`
- **Cost:** A `retry` that is killed just after the warning leaves a run whose next retry parks at its first new side effect.
