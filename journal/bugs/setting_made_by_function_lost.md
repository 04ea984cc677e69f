# Setting made by function lost

- **Found by:** A model that tested the connectors
- **How it showed:** Rows went to the wrong tenant after a resume.
- **Cause:** A function's `set_config` was not seen.
- **Fix:** Statements are followed into functions, views and triggers.
- **Test:** `tests/script/test_databases.py`: test_what_cannot_be_restored_parks_until_it_is_settled, the case "a
  function's setting".
- **Cost:** A park, which can be settled.
