# The runtime's SQL functions replaced the script's, and broke untrusted schemas

- **Found by:** A model that tested the connectors
- **How it showed:** With no crash, the script's own `random()` was not called, and a default failed under
  `trusted_schema=off`.
- **Cause:** They were installed on any database in memory that used chance or the clock.
- **Fix:** The script's names are left alone, and so is a connection that does not trust its schema.
- **Test:** `tests/script/test_sqlite_resume.py`: test_a_resume_has_the_output_and_rows_of_plain_python.
- **Cost:** None measured.
