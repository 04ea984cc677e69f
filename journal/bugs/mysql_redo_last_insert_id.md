# Mysql redo last insert id

- **Found by:** A model that tested the connectors
- **How it showed:** A transaction was made again with a parent id of 0.
- **Cause:** The guard covered only live statements.
- **Fix:** It covers those that are made again.
- **Test:** `tests/script/test_databases.py`: test_what_cannot_be_restored_parks_until_it_is_settled, the case "the last
  id, in a redo".
- **Cost:** A park, which can be settled.
