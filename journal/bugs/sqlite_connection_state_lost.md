# A resumed connection had other state

- **Found by:** A model that tested the connectors
- **How it showed:** `last_insert_rowid()` was 0, a temporary trigger's rows were gone, and a pragma that had done
  nothing took effect.
- **Cause:** Only the first live statement got the row id, and the rest was not considered.
- **Fix:** Any statement that asks gets the row id. `pragma foreign_keys` inside a transaction is not redone outside it.
  `changes()` and such a trigger park.
- **Test:** `tests/script/test_sqlite_resume.py`: test_a_resume_has_the_output_and_rows_of_plain_python,
  test_state_of_a_connection_that_cannot_be_restored_parks.
- **Cost:** None measured.
