# A function that SQLite calls did not run on replay

- **Found by:** A model that tested resuming
- **How it showed:** A list that a trigger filled stayed empty.
- **Cause:** The statement was left out, and its calls with it.
- **Fix:** The calls' arguments are recorded, and replay makes the calls.
- **Test:** `tests/script/test_sqlite_resume.py`: test_the_scripts_functions_are_called_for_statements_that_are_left_out.
- **Cost:** None measured by itself.
