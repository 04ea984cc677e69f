# `down` hung after two `up`s, and edits of cluster.toml were lost

- **Found by:** Two models, which tested the operator's tools and disk faults.
- **How it showed:** Nodes started again, and one of two added runners was missing.
- **Cause:** Nothing was locked.
- **Fix:** Launches and edits take turns.
- **Test:** `tests/cluster/test_overlaps.py`.
- **Cost:** None.
