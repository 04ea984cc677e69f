# Mysql init command is not judged

- **Found by:** A model that tested the connectors
- **How it showed:** A resume gives a MySQL session another value of a variable that `init_command` had computed, and commits rows with it. No park. `pymysql.connect(init_command="set @batch = uuid()")` (or `now()`), and a kill in a model call between two uses of it.
- **Cause:** script/boundary/drivers/for_pymysql.py takes all of `connect` for a login, which `sql.log_in` makes again on each attempt. The statement in it is never classified, so one that writes would be repeated too.
- **Fix:** Unless it is a constant setting or a plain read, the session counts as lost. A replayed login leaves out any `init_command` but a `SET`, so that it writes nothing twice.
- **Test:** `tests/reproductions/clients/mysql_init_command_is_not_judged.py`, and `tests/script/test_database_redo.py`.
- **Cost:** Such a resume parks, and `settle --not-done` goes on.
