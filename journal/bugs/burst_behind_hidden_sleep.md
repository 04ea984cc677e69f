# Lookups burst past a side effect's polling loop

- **Found by:** The project's own documents admitted it, and a model wrote its script.
- **How it showed:** The service blocked the key.
- **Cause:** Any loop with a `return` was taken for a retry.
- **Fix:** A `while` loop with no `try` polls. A bounded `for` loop is still taken for a retry.
- **Test:** `tests/early/test_stale_lookups.py`.
- **Cost:** None measured by itself.
