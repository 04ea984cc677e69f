# Rows were lost after Ctrl-C, if a task or thread saved them in `finally`

- **Found by:** A model that tested the core
- **How it showed:** An asyncio script committed 3 of its 8 rows as it was cancelled. The resume made all calls, left
  the statement out as done, and exited with 0.
- **Cause:** A commit was taken back only after a handler that raised, and asyncio's returns. The values were then not
  compared, since a generator, an empty list, a date or `returning` gave no checksum.
- **Fix:** A commit after any stopping signal is taken back, as changes to files are. Values with no checksum are
  counted and digested as SQLite draws them, so that a statement with others parks. That is what a thread's clean-up
  gets.
- **Test:** `tests/script/test_sqlite_resume.py`: test_what_a_task_commits_as_ctrl_c_cancels_it_is_taken_back,
  test_a_statement_is_not_left_out_if_it_now_writes_other_values.
- **Cost:** A Python call for each row of such an `executemany`. After a handled SIGINT or SIGTERM, the first commit
  after each call copies the database. A resume whose generator gives other values now parks.
