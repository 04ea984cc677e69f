# Redo repeats what rollback keeps

- **Found by:** A model that tested the connectors
- **How it showed:** `dblink_exec` in an open transaction was made again.
- **Cause:** Every SELECT counted as undone by a rollback.
- **Fix:** The catalog tells which functions may outlast one.
- **Test:** `tests/script/test_databases.py`: test_what_cannot_be_restored_parks_until_it_is_settled, the case "what no
  rollback undoes".
- **Cost:** A park, which can be settled.
