# Sqlite lastrowid is 0 after resume

- **Found by:** A model that tested the connectors
- **How it showed:** After a resume, a SQLite cursor's `lastrowid` turns to 0 at its next UPDATE or SELECT, so rows are committed under id 0 with no park. The script inserts a row and commits, is killed in a model call, and then uses `cursor.lastrowid` in two statements. Python documents that only an INSERT or REPLACE changes it.
- **Cause:** script/files/databases/cursors.py, `Cursor.lastrowid` gives the real cursor's value after a live statement, and sqlite3 reads that from the connection, which has inserted nothing. statements.py, `_restore_last_row` puts the connection's value back only if the statement's own text has `last_insert_rowid`.
- **Fix:** The last row id is restored whenever a connection goes live. After an `executemany` or a script, the connection's own id is noted, and a cursor keeps its old one. If a record lacks the id, a statement that may ask for it parks.
- **Test:** `tests/reproductions/clients/sqlite_lastrowid_is_0_after_resume.py`, and `tests/script/test_sqlite_redo.py`.
- **Cost:** One small query after each `executemany` or script.
