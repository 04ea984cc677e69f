# A redone transaction called the script's functions twice

- **Found by:** A model that tested the connectors
- **How it showed:** Three notifications became six, and a counter skipped.
- **Cause:** Replay made the calls for the left-out statement, and SQLite made them again in the redo.
- **Fix:** The redo is given the results of replay's calls. A call that replay had not made parks.
- **Test:** `tests/script/test_sqlite_resume.py`: test_a_resume_has_the_output_and_rows_of_plain_python.
- **Cost:** None measured.
