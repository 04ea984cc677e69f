# Taking the first row of a sorted query read 10,000 each time

- **Found by:** A model that attacked the fixes
- **How it showed:** A job queue took ten times as long, used up the room for rows, and parked on a resume.
- **Cause:** A regression of sqlite_loop_requeried.md.
- **Fix:** A query whose rows were left untaken is not read ahead again, and no query may use more than an eighth of the
  room that is left.
- **Test:** `tests/script/test_sqlite_resume.py`: test_a_resume_has_the_output_and_rows_of_plain_python.
- **Cost:** None measured.
