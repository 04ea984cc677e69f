# Replay rebuilt a connection's own state wrongly

- **Found by:** A model that tested the connectors
- **How it showed:** Rows that were rolled back returned to a temporary table, a random sample changed, and `pragma
  user_version(1)` was written again.
- **Cause:** Each private statement was redone by itself, and only the form with `=` counted as a write.
- **Fix:** Rolled-back statements are dropped first, random values park, and both forms are writes.
- **Test:** `tests/script/test_sqlite_resume.py`: test_a_resume_has_the_output_and_rows_of_plain_python,
  test_state_of_a_connection_that_cannot_be_restored_parks.
- **Cost:** None measured.
