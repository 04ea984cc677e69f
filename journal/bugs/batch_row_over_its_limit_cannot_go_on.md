# A batch's row that had passed its limit could not go on

- **Found by:** A model that tested the cluster's commands
- **How it showed:** It said to raise `--time-limit`. A repeat with a higher one was refused on a cluster, and did nothing locally.
- **Cause:** Only single runs could be continued so.
- **Fix:** A repeat may raise a batch's limits, and the rows that had passed them wait for their turn again.
- **Test:** `tests/client/test_crossing_commands.py`.
- **Cost:** Migration 301 adds a function.
