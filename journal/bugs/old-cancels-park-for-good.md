# A run of 0.2.0 that Ctrl-C had stopped in a thread pool could never be resumed

- **Found by:** A model that tested the operator's tools.
- **How it showed:** The resume was silent for 60 s, and then parked with nothing to settle.
- **Cause:** 0.2.0 recorded the cancels that Ctrl-C made like the script's own, and replay waits for those. The record does not tell them apart.
- **Fix:** That park can be settled as not done, which drops the recorded cancels.
- **Test:** `tests/script/test_operators_steps.py`.
- **Cost:** Nothing: the run parked before too. It still waits 60 s first.
