# A POST by `http.client` did not fence its URL

- **Found by:** A model that tested the connectors.
- **How it showed:** The next GET was stale.
- **Cause:** It went out as a raw socket, with no URL.
- **Fix:** A raw socket fences every lookup.
- **Test:** `tests/early/test_stale_lookups.py`.
- **Cost:** None measured by itself.
