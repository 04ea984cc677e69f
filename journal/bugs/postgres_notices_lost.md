# Postgres notices lost

- **Found by:** The docs or the journal, which admitted it
- **How it showed:** A resumed run reported no notices.
- **Cause:** They were not recorded.
- **Fix:** They are saved with their statement, and handed over after it.
- **Test:** `tests/script/test_databases.py`: test_a_driver_does_what_it_does_under_python, the case "notices".
- **Cost:** A handler runs when the statement ends.
