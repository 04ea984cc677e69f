# A commit was no write if a tool had opened the database

- **Found by:** A model that tested early calls
- **How it showed:** A read missed a row that SQLAlchemy had just committed.
- **Cause:** Only databases that were opened outside tools were watched, and only the last 16.
- **Fix:** A database is watched wherever it was opened, unless that tool call closed it too. Only closed ones are forgotten. See [unknown means stale](../unknown-means-stale.md).
- **Test:** `tests/early/test_stale_lookups.py`: a commit to a database that a tool opened.
- **Cost:** A tool's commit on a connection that stays open holds back all calls with `reads`.
