# A new commit overtook other threads' replayed inserts, which were lost

- **Found by:** A model that tested the core
- **How it showed:** Workers inserted on one connection and the main thread committed. Rows were missing after 5 of 17
  random stops.
- **Cause:** The commit ended the old transaction, so its remaining statements were left out as committed.
- **Fix:** Their notes are forgotten first, and they run as new.
- **Test:** `tests/script/test_sqlite_resume.py`:
  test_a_new_commit_does_not_pass_for_that_of_rows_that_a_thread_has_yet_to_replay.
- **Cost:** One pass over the notes, at the first commit of a resume.
