# Saving a psycopg error removed its `pgresult`

- **Found by:** A model that tested the connectors
- **How it showed:** A handler that read it failed, with no crash.
- **Cause:** psycopg's `__reduce__` changes the error itself.
- **Fix:** A copy is saved. A replayed error still has only `diag`.
- **Test:** `tests/script/test_databases.py`: an error's result.
- **Cost:** None measured.
