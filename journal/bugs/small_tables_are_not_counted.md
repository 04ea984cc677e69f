# Rows that a zeroed page takes from a small table are not missed

- **Found by:** A model that tested the operator's tools.
- **How it showed:** From reading: `batches`, `teams`, `tokens` and `forgotten` can lose rows on every replica, and `backup` and `repair` say nothing.
- **Cause:** PostgreSQL takes a page of zeros for a new one, and the next write empties it everywhere. Only runs and batches' rows have counts.
- **Fix:** Open, and not yet tried. A count for each table, kept by triggers, would let `repair` search for them as it does for runs. Until the page is written to, the six-hourly check finds it.
- **Test:** `tests/cluster/test_bucket_restores.py`.
- **Cost:** None.
