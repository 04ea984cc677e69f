# `prune` deleted the finished rows of a running batch

- **Found by:** A model that read the operator's commands
- **How it showed:** A batch ended with its first row `deleted`, and that row's output was gone before anyone had read it.
- **Cause:** `prune` went by each run's own end, where expiry goes by the batch's.
- **Fix:** `prune` leaves every row of a running batch, on a cluster and locally.
- **Test:** `tests/client/test_crossing_commands.py`.
- **Cost:** None.
