# Reading a query ahead dropped its error and its later rows

- **Found by:** A model that attacked the fixes
- **How it showed:** With no crash, a loop over a `group by` ended early and silently at malformed JSON.
- **Cause:** A regression of sqlite_loop_requeried.md. Groups are computed one by one, and an error of a step ends the
  statement.
- **Fix:** Only a final sort is read ahead, and an error is raised in its turn.
- **Test:** `tests/script/test_sqlite_resume.py`: test_a_resume_has_the_output_and_rows_of_plain_python.
- **Cost:** None measured.
