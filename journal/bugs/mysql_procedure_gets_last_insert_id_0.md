# Mysql procedure gets last insert id 0

- **Found by:** A model that tested the connectors
- **How it showed:** After a resume, `last_insert_id()` inside a MySQL procedure gives 0, so a child row is committed under the wrong parent with no park. The script inserts a row and commits, is killed in a model call, and after the resume calls a stored procedure that uses `last_insert_id()`.
- **Cause:** script/boundary/drivers/sql.py, `_before_live` calls `look_back` only if `statement.looks_back`, which `statements._LOOKS_BACK` finds in the statement's own text. `catalog.Use` follows procedures, functions and triggers, but has no such flag, and new statements are never followed there.
- **Fix:** Each live statement is followed through the catalog, with its defaults, while the session lacks its last id.
- **Test:** `tests/reproductions/clients/mysql_procedure_gets_last_insert_id_0.py`, and `tests/script/test_database_redo.py`.
- **Cost:** Such a resume parks, and `settle --not-done` goes on.
