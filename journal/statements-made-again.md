# Statements that a resume makes again

These designs for the open bugs in `tests/reproductions` come from reading. None has been built or tried.

| Case | Design |
|---|---|
| SQLite's temporary tables | Note a digest of their rows as a writing transaction ends, and compare it after the redo. With no digest, park if the statement read a file or a clock. |
| `autocommit=False` | A transaction is always open, so `recall` seems to void every recorded commit. That may repeat writes. A script with no `COMMIT` should join the open transaction. |
| The last row id after `executemany` or a script | Note `last_insert_rowid()` itself, since the cursor's is stale. |
| PostgreSQL and MySQL | Block a redo that reaches any table but its target, going by the catalog, if a side effect followed. Give `catalog.Use` a flag for looking back, with columns' defaults. |
