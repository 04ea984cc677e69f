# Sqlite temp table refilled from later rows

- **Found by:** A model that tested the connectors
- **How it showed:** A resume refills a temporary SQLite table from the file as it is now, so the script deletes a row that it never saw, with no park. The script copies its batch into a temporary table, and is killed in a model call. Meanwhile another program adds a row. After the resume, the script deletes the rows of its batch.
- **Cause:** script/files/databases/statements.py, `_is_private` lets `_redo_private` run `create temp table ... as select` again if `Database.require_unchanged` passes, and that counts only the script's own later commits (`commits_left`). Commits by another program, or by the script's own commands, are not looked for.
- **Fix:** None yet. There was no time for an attempt.
- **Test:** `tests/reproductions/clients/sqlite_temp_table_refilled_from_later_rows.py`, expected to fail.
- **Cost:** None measured.
