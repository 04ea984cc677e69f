# Tasks got their answers in another order on replay

- **Found by:** A model that tested resuming
- **How it showed:** After `asyncio.gather`, a resume numbered the answers otherwise than its file did, and exited with 0.
- **Cause:** The order was recorded and kept on the request's helper thread, and the next answer went after 10 ms whether or
  not the task had run.
- **Fix:** The task itself takes the turn, and keeps it until its loop is idle. See [the order of threads and
  tasks](../order-of-threads.md).
- **Test:** `tests/script/test_order.py`: tasks whose answers come together.
- **Cost:** None measured by itself.
