# A script with a pipeline hung at exit

- **Found by:** A model that tested as a user.
- **How it showed:** 24 of 48 runs hung.
- **Cause:** `Popen.__del__` waited for a lock that a frozen thread held.
- **Fix:** Nothing is noted once the run has ended.
- **Test:** `tests/early/test_pipelines.py`.
- **Cost:** None measured by itself.
