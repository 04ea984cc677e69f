# A resume hung on the later parts of a MySQL script

- **Found by:** A model that tested the connectors
- **How it showed:** `insert; start transaction; insert` in one call, and a crash before the commit.
- **Cause:** The redo asked for further results of a statement that it had rightly not made again.
- **Fix:** It parks.
- **Test:** `tests/script/test_databases.py`: a transaction that began in the middle of a statement.
- **Cost:** None.
