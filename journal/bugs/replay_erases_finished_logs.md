# A replay that parked erased a finished run's output

- **Found by:** A model that tested the operator's tools.
- **How it showed:** After an edit and the same command, `logs` was empty.
- **Cause:** Logs are cleared when an attempt begins. A run that had needed no sidecar did not even count as finished,
  so other arguments were not refused either.
- **Fix:** A finished run's logs are moved aside, and `logs` gives them while the run is stopped short of them.
- **Test:** `tests/script/test_operators_steps.py`.
- **Cost:** A second copy of the logs of a run that is replayed.
