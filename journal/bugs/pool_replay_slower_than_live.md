# A pool replayed more slowly than it ran

- **Found by:** A model that tested resuming
- **How it showed:** 400 calls took 20 s to replay and 4 s to make.
- **Cause:** Each turn waited a set 10 ms, and every waiter polled.
- **Fix:** Waiters are rung, and a turn ends when its thread waits again. See [the order of threads and
  tasks](../order-of-threads.md).
- **Test:** `tests/script/test_order.py`: threads whose answers come together (the order; no test times it).
- **Cost:** None measured by itself.
