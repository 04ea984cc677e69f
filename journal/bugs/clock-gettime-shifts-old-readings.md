# `clock_gettime` used up the clock readings of a record of 0.2.0

- **Found by:** A model that tested the operator's tools.
- **How it showed:** A resumed run printed other durations, with exit code 0.
- **Cause:** It now reads from the same series as `time.monotonic`, and 0.2.0 had not recorded it.
- **Fix:** A run that began in an earlier format keeps the plain function.
- **Test:** `tests/transport/test_inputs.py`.
- **Cost:** Nothing: such a run does as it did under 0.2.0.
