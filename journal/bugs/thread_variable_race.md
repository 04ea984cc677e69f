# Another thread won a lock on replay

- **Found by:** A model that tested resuming
- **How it showed:** The run ordered from a shop that was not first in its file.
- **Cause:** Threads were ordered only at calls and sleeps.
- **Fix:** Each taking of one of the script's locks has a place in the order. See [the order of threads and
  tasks](../order-of-threads.md).
- **Test:** `tests/script/test_order.py`: threads that race for a Lock.
- **Cost:** None measured by itself.
