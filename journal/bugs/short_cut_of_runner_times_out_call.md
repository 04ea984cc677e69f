# A cut of 1.5 s gave a script a timeout

- **Found by:** A model that tested moves
- **How it showed:** The server had answered in time, while packets to it and between runner and gateway were dropped.
- **Cause:** A runner's timeouts knew nothing of its own absence, and a gateway trusted the store's word alone.
- **Fix:** The gateway notes gaps in each runner's words. After one, it asks again for a read that the runner has failed, and
  gives a request of its own the timeout anew. The reproduction now takes the second path, since its request might be a
  stream.
- **Test:** `tests/runner/test_lost_seconds.py`, and `tests/session/test_blame.py` for the second path.
- **Cost:** A true timeout comes later beside a runner that misses beats. A cut of under 0.75 s can still go unseen.
