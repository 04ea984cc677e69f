# A connection made at import was not fenced

- **Found by:** A model that tested the connectors
- **How it showed:** A resume sent an order again through an installed client.
- **Cause:** An import's connection is overlooked, and so were all later sends on it.
- **Fix:** It tells of each send that is no part of an import, so the resume parks.
- **Test:** `tests/script/test_fence.py`: as it is imported.
- **Cost:** None.
