# A test failed under `nohup`

- **Found by:** An outside run of CI.
- **How it showed:** Plain Python ignored SIGHUP, and a runner's script did not.
- **Cause:** The test's own process passed the ignored signal on. A runner rightly resets it.
- **Fix:** The tests give SIGHUP a handler if it is ignored, so children have the default.
- **Test:** `tests/runner/test_warm.py`.
- **Cost:** None.
