# Threads starved at an httpx pool

- **Found by:** A model that tested the promises under faults
- **How it showed:** Two of four threads got `PoolTimeout`, and 32 of 64 POSTs were made.
- **Cause:** A semaphore stood in for httpcore's queue, and the thread that released it took it again.
- **Fix:** Turns are first come, first served.
- **Test:** `tests/transport/test_turns.py`.
- **Cost:** None.
