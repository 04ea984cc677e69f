# A zeroed page of a small table lost its rows on every replica

- **Found by:** A model that read the store's checks
- **How it showed:** Batches, teams, tokens, keys or lost ids vanished with no error, and a lost id could then run again.
- **Cause:** PostgreSQL takes such a page for a new one, and its next write there empties it on the standbys too. Only runs' rows were counted.
- **Fix:** [Those tables keep each row twice](../damaged-disks.md#small-tables), and gateways fill each side from the other.
- **Test:** `tests/cluster/test_spare_rows.py`, with real pages, and a backup's test in `test_bucket_restores.py`.
- **Cost:** A second write for each change to those tables, a lookup for each new run, and a count by each gateway about once a second. Not timed.
