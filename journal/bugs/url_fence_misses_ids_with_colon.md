# A colon in an id defeated the fence

- **Found by:** A model that tested the connectors.
- **How it showed:** A GET above or below a written URL was stale.
- **Cause:** Only the last segment was cut at its colon, and escapes were kept.
- **Fix:** Every segment is cut alike, after unquoting.
- **Test:** `tests/core/test_identity.py`.
- **Cost:** None measured by itself.
