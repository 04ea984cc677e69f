# Mysql call hangs resume

- **Found by:** A model that tested the drivers
- **How it showed:** A resume hung after a CALL that gave rows.
- **Cause:** The new connection waited for a replayed statement's next result.
- **Fix:** A replayed result is dropped before the next command.
- **Test:** `tests/script/test_databases.py`: test_a_driver_does_what_it_does_under_python, the case "a statement whose
  further results are never asked for".
- **Cost:** None.
