# A `.json` segment defeated the fence

- **Found by:** A model that tested the shadow.
- **How it showed:** `GET /files/config.json/meta` was stale after a PUT above it.
- **Cause:** Only the last segment lost its suffix.
- **Fix:** Every segment is cut alike.
- **Test:** `tests/core/test_identity.py`.
- **Cost:** None measured by itself.
