# A wrong guess spent the key of a real side effect

- **Found by:** A model that tested the shadow.
- **How it showed:** The server dropped the side effect.
- **Cause:** The shadow drew from the script's own stream.
- **Fix:** It draws other ids, and a request with an idempotency key or request id runs in order.
- **Test:** `tests/early/test_ids.py`.
- **Cost:** A prompt that holds a `uuid4` no longer starts early.
