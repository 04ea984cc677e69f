# Redis select lost

- **Found by:** A model that tested the connectors
- **How it showed:** A resume wrote to database 0.
- **Cause:** A SELECT in a pipeline, or in one string, was not seen.
- **Fix:** Settings are looked for in every command.
- **Test:** `tests/script/test_clients.py`: test_the_database_that_was_selected_is_selected_again.
- **Cost:** None.
