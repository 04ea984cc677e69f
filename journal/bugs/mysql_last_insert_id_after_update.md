# Mysql last insert id after update

- **Found by:** A model that tested the connectors
- **How it showed:** LAST_INSERT_ID() gave 0 after a resume.
- **Cause:** Any live write switched the guard off.
- **Fix:** The server is asked whether it has drawn an id.
- **Test:** `tests/script/test_databases.py`: test_what_cannot_be_restored_parks_until_it_is_settled, the case "the last
  id".
- **Cost:** A park, which can be settled.
