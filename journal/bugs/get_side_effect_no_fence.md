# A side effect by GET did not fence its URL

- **Found by:** A model that tested the shadow.
- **How it showed:** The next lookup was stale.
- **Cause:** Safe methods were exempt.
- **Fix:** None is.
- **Test:** `tests/early/test_stale_lookups.py`.
- **Cost:** None measured by itself.
