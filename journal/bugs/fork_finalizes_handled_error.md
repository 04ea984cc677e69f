# A snapshot finalized what another thread's exception held

- **Found by:** A model that compared ordinary scripts with plain Python.
- **How it showed:** A temporary folder was deleted under a thread that was in an `except` clause.
- **Cause:** The child clears other threads' states before it has a sandbox.
- **Fix:** Their exceptions are kept alive, as their locals are.
- **Test:** `tests/early/test_unnoticed_forks.py`.
- **Cost:** None measured.
