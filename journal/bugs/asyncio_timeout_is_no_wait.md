# A timeout that ran out in a task did not order lookups

- **Found by:** A model that compared ordinary scripts with plain Python.
- **How it showed:** Lookups spaced by `wait_for` were taken together.
- **Cause:** Of asyncio's timers only `sleep` counted.
- **Fix:** Every timer of the script's that goes off is a wait.
- **Test:** `tests/early/test_stale_lookups.py`.
- **Cost:** None measured.
