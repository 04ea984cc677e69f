# Mysql out parameter reset

- **Found by:** A model that tested the connectors
- **How it showed:** An OUT parameter had its value from before the call.
- **Cause:** The SET was made again, and the CALL was not.
- **Fix:** Asking for the parameter of a replayed CALL parks.
- **Test:** `tests/script/test_databases.py`: test_what_cannot_be_restored_parks_until_it_is_settled, the case "a
  procedure's parameter".
- **Cost:** A park, which can be settled.
