# After an upgrade, the same submit was refused if its folder had links

- **Found by:** A model that tested the operator's tools.
- **How it showed:** A run id from 0.2.0 was said to have other code.
- **Cause:** Absolute, chained and dangling links used to be copied or left out, and now ship as links, which changed the hash of the Python files.
- **Fix:** After such a refusal, the client tries the hash that 0.2.0 would give the same folder.
- **Test:** `tests/client/test_fetching.py`.
- **Cost:** A refused submit of a folder with links reads it twice more.
