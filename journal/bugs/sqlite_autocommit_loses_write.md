# Sqlite autocommit loses write

- **Found by:** A model that checked our use of other software
- **How it showed:** From Python 3.12, a resume commits half of a SQLite transaction if the script called `commit()` inside it under `autocommit=True`. A kill during a model call. The connection has `autocommit=True`, the script opens a transaction with BEGIN, and a helper ends with `db.commit()` or uses `with db:`. In that mode those do nothing. If no write follows, the resume raises at COMMIT, and exits with 1. The control leaves out that `commit()`.
- **Cause:** script/files/databases/connections.py, `Connection._end`, records each `commit()` and `rollback()` as the transaction's end (`is_open=False`), so replay leaves out the statements before it as committed.
- **Fix:** Under `autocommit=True`, `commit()` and `rollback()` are not noted, since they do nothing. A record that an earlier release made still has the wrong note.
- **Test:** `tests/reproductions/sqlite/sqlite_autocommit_loses_write.py`.
- **Cost:** None.
