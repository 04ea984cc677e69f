# A last commit was left out for the note of an earlier one

- **Found by:** A model that attacked the fixes
- **How it showed:** From reading the record of a script whose main thread committed its workers' rows. The test loses a
  row without the fix.
- **Cause:** A `commit()` that finds no transaction on replay leaves its note unused, and the next took that.
- **Fix:** A commit is real if its note is of an older transaction, and replay has passed all of the open one.
- **Test:** `tests/script/test_sqlite_resume.py`:
  test_a_commit_is_not_left_out_for_the_note_of_one_that_replay_has_passed_by.
- **Cost:** Nothing.
