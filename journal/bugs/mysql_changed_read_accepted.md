# Mysql changed read accepted

- **Found by:** A model that tested the connectors
- **How it showed:** A serializable transaction went on with a changed balance.
- **Cause:** Any read before a write could differ.
- **Fix:** On MySQL none may.
- **Test:** `tests/script/test_databases.py`: test_what_cannot_be_restored_parks_until_it_is_settled, the case "a
  snapshot".
- **Cost:** A park, which can be settled.
