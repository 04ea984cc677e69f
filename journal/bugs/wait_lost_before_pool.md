# A pool's lookups were from before the main thread's wait

- **Found by:** A model that tested the shadow.
- **How it showed:** They were stale.
- **Cause:** A wait was reported only by the same thread's next call.
- **Fix:** It is also reported as work is handed to a pool, a thread or a queue.
- **Test:** `tests/early/test_stale_lookups.py`.
- **Cost:** None measured by itself.
