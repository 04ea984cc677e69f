# A lock that was not free in time was free on replay

- **Found by:** A model that tested resuming
- **How it showed:** The resumed run reported the opposite of the first.
- **Cause:** No outcome of `acquire(timeout=...)` was recorded.
- **Fix:** The script's own locks and semaphores record it.
- **Test:** `tests/script/test_order.py`: a lock that was not free in time.
- **Cost:** None measured by itself.
