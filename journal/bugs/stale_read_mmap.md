# A read overtook a store into a mapped file

- **Found by:** The project's own documents admitted it, and a model wrote its script.
- **How it showed:** It gave the old value.
- **Cause:** A store raises no event.
- **Fix:** A writable shared mapping is a write that lasts until it is unmapped.
- **Test:** `tests/early/test_stale_lookups.py`.
- **Cost:** Lookups run in order meanwhile.
