# Sqlite temp table gets a later time

- **Found by:** A model that tested the connectors
- **How it showed:** A resume refills a temporary SQLite table with the present time, so a sweep by that time deletes the run's own rows, with no park. The script keeps `datetime('now')` in a temporary table of a database in a file, commits a row, and is killed in a model call. After the resume it deletes the rows that are older than that time.
- **Cause:** script/files/databases/statements.py, `_redo_private` runs such statements again and checks only `uses_chance(sql)`. It neither sets the clock back, as `go_live` does, nor looks at the table's defaults.
- **Fix:** The live run notes a digest of its temporary tables, and the connection goes on only if replay has given it the same rows: see [the rule](../statements-made-again.md).
- **Test:** `tests/reproductions/clients/sqlite_temp_table_gets_a_later_time.py`, and `tests/script/test_sqlite_redo.py`.
- **Cost:** An `explain` for each new statement on such a connection, and a digest at such commits. Past 1,000 rows and 100 digests they get 4% of the time, and a resume that lacks one parks. Such a resume parks, and `settle --not-done` goes on.
