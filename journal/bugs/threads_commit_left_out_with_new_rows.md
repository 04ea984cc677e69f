# A thread's `execute('commit')` was left out though it had new rows to commit

- **Found by:** A model that attacked the fixes
- **How it showed:** A worker committed early at SIGTERM. On the resume it inserted the other rows, and they were rolled
  back as it closed. With `commit()` and two stops, the run parked at its end.
- **Cause:** Only `Connection.commit` asked whether the real connection had a transaction open, and the note that it
  then passed over stayed in the record.
- **Fix:** Both forms ask, and void the old note.
- **Test:** `tests/script/test_sqlite_resume.py`:
  test_a_thread_that_has_committed_as_it_was_stopped_commits_its_later_rows_too.
- **Cost:** Nothing: one more note on such a resume.
