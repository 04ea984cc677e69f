# A timer's `interrupt_main` comes twice on a resume

- **Found by:** A model that tried to break the latest fixes
- **How it showed:** A `threading.Timer` interrupted a loop of sleeps, and the script caught that and was later killed. Every resume died of a second `KeyboardInterrupt`. 86da5a3f does the same.
  It resumed, 5 times in 5, if the script cancelled the timer in a `finally`, or had its own handler.
- **Cause:** Probably replay raises the recorded interrupt, and the timer then raises its own too.
- **Fix:** None.
- **Test:** `tests/script/test_resumes_still_open.py`, an expected failure. It failed 15 times in 15, but is not strict, since the two interrupts could merge.
- **Cost:** None.
