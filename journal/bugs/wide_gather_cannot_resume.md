# A wide `gather` replayed with pool timeouts

- **Found by:** A model that tested the core
- **How it showed:** 160 requests took so long to replay that httpx's own limit ran out.
- **Cause:** Every waiter polled, and each turn took 10 ms.
- **Fix:** Waiters are rung. See [the order of threads and tasks](../order-of-threads.md).
- **Test:** `tests/script/test_order.py`: tasks whose answers come together (the order; no test times it).
- **Cost:** None measured by itself.
