# A future with its own `__eq__` could not be made

- **Found by:** A model that attacked the fixes to early calls
- **How it showed:** `TypeError: unhashable type`.
- **Cause:** The fix for waits in pools kept futures in a set.
- **Fix:** They are kept by identity.
- **Test:** `tests/early/test_unnoticed_forks.py`.
- **Cost:** None.
