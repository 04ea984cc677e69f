# Root took over an ordinary user's cluster

- **Found by:** A model that tested the operator's tools.
- **How it showed:** After `rotate-secret` as root, scripts ran as root, and the user could no longer start the store.
- **Cause:** Nodes were started as whoever gave the command.
- **Fix:** Root is refused, before anything is stopped, if a node's folder is another user's.
- **Test:** `tests/cluster/test_config.py`.
- **Cost:** None.
