# A copy of cluster.toml hid the project's `data/`

- **Found by:** A model that tested the operator's tools.
- **How it showed:** The run saw no files.
- **Cause:** Folders beside any cluster.toml counted as the cluster's.
- **Fix:** They do only where a node has run.
- **Test:** `tests/client/test_fetching.py`.
- **Cost:** None.
