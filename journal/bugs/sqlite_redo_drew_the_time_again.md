# A redone transaction stored the time of the resume

- **Found by:** A model that attacked the fixes
- **How it showed:** A script read back a `default current_timestamp` before its commit. After a resume the row had
  another time.
- **Cause:** A transaction that the crash rolled back is run again, and SQLite read its own clock again.
- **Fix:** The note of a write in a transaction has the milliseconds between which it ran. If the statements or the
  schema use the clock, the redo replaces SQLite's date functions, and sets them to the time in that span which the
  script had read, or else to its start. Replacing them in every live run would be exact, but would change runs that
  never crash.
- **Test:** `tests/script/test_sqlite_resume.py`:
  test_a_transaction_that_is_run_again_stores_the_time_that_the_script_was_given.
- **Cost:** Two numbers in each such note. After such a redo, the connection's date functions are Python's, and slower.
