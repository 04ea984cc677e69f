# Mariadb set statement repeated

- **Found by:** A model that tested the connectors
- **How it showed:** `SET STATEMENT ... FOR` a write was committed again.
- **Cause:** Every SET counted as a setting.
- **Fix:** It counts as the statement after FOR.
- **Test:** `tests/script/test_databases.py`: test_a_driver_does_what_it_does_under_python, the case "a setting for one
  statement".
- **Cost:** None.
