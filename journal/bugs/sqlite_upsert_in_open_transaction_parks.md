# Sqlite upsert in open transaction parks

- **Found by:** A model that checked our use of other software
- **How it showed:** A harmless resume parks if the SQLite transaction that was open at the kill has an upsert that updated its row. A kill during a model call, on any Python. An earlier, committed statement had inserted a row. An insert into a WITHOUT ROWID table does the same (--without-rowid). The control uses a plain UPDATE.
- **Cause:** script/files/databases/statements.py, where the open transaction is redone: it requires an equal `lastrowid` after each INSERT. SQLite leaves that number alone if no rowid was made, so it is the earlier insert's in the run, and 0 in the resume.
- **Fix:** The last row id is restored before the open transaction is run again.
- **Test:** `tests/reproductions/sqlite/sqlite_upsert_in_open_transaction_parks.py`.
- **Cost:** A few statements for each resumed connection.
