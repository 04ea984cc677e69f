# A lookup was older than a thread's signal that had already come

- **Found by:** A model that compared ordinary scripts with plain Python.
- **How it showed:** A timer wrote to a pipe or a `SimpleQueue` during a model call. The script's wait for that was over at
  once, and its next lookup was from before. So with `is_alive`, asyncio's queues and multiprocessing's pool.
- **Cause:** There are more ways to wait than can be replaced.
- **Fix:** A thread of the script's that ends, and whose last act was no call, is a wait for the main thread, as a pool's job
  is. `Event.is_set`, asyncio's queues and conditions, and multiprocessing's waits count too. Counting every sleep of every
  thread was dropped, as a spinner would put all lookups in order.
- **Test:** `tests/early/test_stale_lookups.py`.
- **Cost:** None measured.
