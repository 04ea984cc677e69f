# Rows that `executescript` wrote after its own BEGIN were lost

- **Found by:** A model that tested the connectors
- **How it showed:** The commit after the resume had only the later row.
- **Cause:** Replay kept a bare `begin` in place of the script.
- **Fix:** It keeps the script from its last BEGIN. If the script had failed, the run parks.
- **Test:** `tests/script/test_sqlite_resume.py`: test_a_resume_has_the_output_and_rows_of_plain_python.
- **Cost:** None measured.
