# Lookups burst past a token bucket

- **Found by:** The project's own documents admitted it, and a model wrote its script.
- **How it showed:** The service blocked the key.
- **Cause:** The shadow does not wait, so the bucket's loop spun, was taken for local work, and was then skipped with
  its sleep.
- **Fix:** Local work that may sleep counts as a wait.
- **Test:** `tests/early/test_stale_lookups.py`.
- **Cost:** None measured by itself.
