# A wait inside a stream or a `prefetch` tool was forgotten

- **Found by:** A model that tested the shadow.
- **How it showed:** The next lookup was stale.
- **Cause:** The thread's watch was restarted without being read.
- **Fix:** It is read before each part of a response, each leg of a generator and the end of a tool.
- **Test:** `tests/early/test_stale_lookups.py`.
- **Cost:** None measured by itself.
