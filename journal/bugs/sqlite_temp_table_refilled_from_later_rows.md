# Sqlite temp table refilled from later rows

- **Found by:** A model that tested the connectors
- **How it showed:** A resume refills a temporary SQLite table from the file as it is now, so the script deletes a row that it never saw, with no park. The script copies its batch into a temporary table, and is killed in a model call. Meanwhile another program adds a row. After the resume, the script deletes the rows of its batch.
- **Cause:** script/files/databases/statements.py, `_is_private` lets `_redo_private` run `create temp table ... as select` again if `Database.require_unchanged` passes, and that counts only the script's own later commits (`commits_left`). Commits by another program, or by the script's own commands, are not looked for.
- **Fix:** The live run notes a digest of its temporary tables, and the connection goes on only if replay has given it the same rows: see [the rule](../statements-made-again.md).
- **Test:** `tests/reproductions/clients/sqlite_temp_table_refilled_from_later_rows.py`, and `tests/script/test_sqlite_redo.py`.
- **Cost:** An `explain` for each new statement on such a connection, and a digest at such commits. Past 1,000 rows and 100 digests they get 4% of the time, and a resume that lacks one parks. Such a resume parks, and `settle --not-done` goes on.
