# A read did not wait for a file that a tool had opened

- **Found by:** A model that tested the shadow.
- **How it showed:** It was stale.
- **Cause:** Only files opened outside tools were followed.
- **Fix:** All are.
- **Test:** `tests/early/test_stale_lookups.py`.
- **Cost:** None measured by itself.
