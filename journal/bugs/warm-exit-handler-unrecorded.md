# What logging sent at exit was off the record

- **Found by:** A model that tested the core
- **How it showed:** A runner's death had a digest posted twice.
- **Cause:** The warm interpreter had registered `logging.shutdown` before the runtime's own exit handler, so it ran after.
- **Fix:** The warm interpreter takes the first place in `atexit` before it imports anything.
- **Test:** `tests/runner/test_outcomes.py`: test_what_a_warm_library_sends_at_exit_is_recorded.
- **Cost:** None.
