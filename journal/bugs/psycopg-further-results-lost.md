# A loop over a psycopg statement's results could not be resumed

- **Found by:** A model that compared each driver with plain Python
- **How it showed:** After `executemany(..., returning=True)` and a commit, the run parked with no way on.
- **Cause:** Only the current result was saved.
- **Fix:** All are saved with the statement.
- **Test:** `tests/script/test_databases.py`: further results after a commit.
- **Cost:** None measured.
