# Two closed tools shared a key

- **Found by:** A model that tested the shadow.
- **How it showed:** `rollback` got the result of `upgrade`.
- **Cause:** The key lacked parameter names.
- **Fix:** It covers the signature, flags and exception table.
- **Test:** `tests/early/test_same_work.py`.
- **Cost:** None measured by itself.
