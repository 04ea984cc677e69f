# Replay used up the iterator of an `executemany` that had failed

- **Found by:** A model that tested the connectors
- **How it showed:** The rows after a duplicate were missing.
- **Cause:** Replay listed all the values, where SQLite had stopped at the error.
- **Fix:** The note of an error has the number of values that were asked for. An iterator's own error is raised by it
  again, and the rows before it are redone.
- **Test:** `tests/script/test_sqlite_resume.py`: test_a_resume_has_the_output_and_rows_of_plain_python.
- **Cost:** None measured.
