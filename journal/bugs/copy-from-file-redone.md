# A transaction that was made again loaded what its file held by then

- **Found by:** A model that tested the connectors
- **How it showed:** A script reused one staging file for `copy t from '/path'`. Its resume committed the last batch four times.
- **Cause:** The redo compared only the count of rows.
- **Fix:** A digest of each file that such a statement names is saved with it, and the redo parks if one differs or is not on this
  machine. The server's `pg_stat_file` has whole seconds only, so it could not tell one batch from the next.
- **Test:** `tests/script/test_databases.py`: a transaction is not made again from a file that has changed.
- **Cost:** The file is read once more. A new park if only the server has it.
