# A rotation cut the link to `cluster.toml`

- **Found by:** A model that tested the operator's tools.
- **How it showed:** It failed half way, and the real file kept the old keys.
- **Cause:** The link itself was replaced.
- **Fix:** Every edit replaces the file that it leads to.
- **Test:** `tests/cluster/test_config.py`.
- **Cost:** None.
