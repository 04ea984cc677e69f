# Rows that a clean-up had committed stayed, though the resumed script rolled them back

- **Found by:** A model that attacked the fixes
- **How it showed:** With `finally: db.commit()`, the resume exited with 0 and had rejected rows.
- **Cause:** The commit stands, and the script's rollback undid only the rest.
- **Fix:** The run parks at that rollback.
- **Test:** `tests/script/test_sqlite_resume.py`:
  test_a_resume_parks_at_the_rollback_of_a_transaction_that_ctrl_c_has_partly_committed.
- **Cost:** That park. A rollback to a savepoint, a `close` with no commit, and a rollback after a further crash are not
  noticed.
