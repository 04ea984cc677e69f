# `total_changes` was too low after a resume

- **Found by:** A model that tested the core
- **How it showed:** It printed 9 for 12 with a trigger, and 6 for 8 with `executescript`.
- **Cause:** Replay added up `rowcount`, which has neither.
- **Fix:** A statement's note has what it added to the total besides its `rowcount`.
- **Test:** `tests/script/test_sqlite_resume.py`: test_a_resume_has_the_output_and_rows_of_plain_python, changes by
  triggers and scripts.
- **Cost:** One number in such a note.
