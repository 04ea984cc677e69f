# A sorted loop over another database locked the main one

- **Found by:** A model that attacked the fixes
- **How it showed:** With no crash, another connection's commit failed with `database is locked`.
- **Cause:** A regression of sqlite_loop_requeried.md. The cursor that keeps the lock always read the main file.
- **Fix:** Only queries of the main file are read ahead.
- **Test:** `tests/script/test_sqlite_resume.py`: test_a_resume_has_the_output_and_rows_of_plain_python.
- **Cost:** None measured.
