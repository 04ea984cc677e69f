# A transaction that was made again overwrote a writer that had waited for its row

- **Found by:** A model that tested the connectors
- **How it showed:** A balance ended at 70, not 570.
- **Cause:** A read before the first write was allowed to differ, though that write had then locked its rows.
- **Fix:** It may differ only if the transaction did not go on to update, delete or lock a table of that read.
- **Test:** `tests/script/test_databases.py`: a read of rows that were then locked.
- **Cost:** Such a transaction parks if others changed what it read.
