# A replica with a zeroed page of `pg_xact` could lead

- **Found by:** A model that tested the operator's tools.
- **How it showed:** Finished runs had no kept files, though two replicas had them.
- **Cause:** That file has no checksums, and was not compared. Rows that nobody had read counted as never committed.
- **Fix:** A transaction that ended before the last checkpoint, and that another replica has as committed, must be so
  here.
- **Test:** `tests/cluster/test_damage.py`.
- **Cost:** None.
