# A Django script that had used a savepoint could never be resumed

- **Found by:** A model that tested the connectors
- **How it showed:** After `update_or_create`, replay diverged at `SAVEPOINT "s139689866558336_x1"`.
- **Cause:** Django names savepoints after the thread's id, which differs in each process.
- **Fix:** That number is left out of the comparison.
- **Test:** `tests/script/test_databases.py`: savepoints that Django names after a thread.
- **Cost:** Nothing: one match of a pattern for each savepoint.
