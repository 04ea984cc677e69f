# A clean-up that opened a SQLite connection for each row parked the resume

- **Found by:** A model that fixed files
- **How it showed:** After Ctrl-C, a `finally` saved rows by `with sqlite3.connect(...)`. The resume parked if there was
  more than one.
- **Cause:** Others' commits were told by one connection's `data_version`, so the script's second connection looked like
  another writer.
- **Fix:** Before each further commit, the rows are compared with those that the last one left.
- **Test:** `tests/script/test_sqlite_resume.py`:
  test_a_clean_up_on_several_connections_is_taken_back_unless_another_has_come_between.
- **Cost:** Each further commit of a clean-up reads the database once more.
