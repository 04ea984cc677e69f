# Mysql variable recomputed

- **Found by:** A model that tested the connectors
- **How it showed:** `SET @id = LAST_INSERT_ID()` was worked out anew.
- **Cause:** Every SET was made again.
- **Fix:** Only constant ones are.
- **Test:** `tests/script/test_databases.py`: test_what_cannot_be_restored_parks_until_it_is_settled, the case "a
  computed variable".
- **Cost:** A park, which can be settled.
