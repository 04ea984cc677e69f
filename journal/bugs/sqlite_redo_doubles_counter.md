# A redo doubled the numbers of a `Counter` given as named values

- **Found by:** A model that attacked the fixes
- **How it showed:** The row had (6, 2) for (3, 1). A read-only dict made each resume fail.
- **Cause:** A regression of sqlite_redo_shallow_values.md, which called the copy's own `update`.
- **Fix:** The frozen values are a new dict, which asks the original for any default.
- **Test:** `tests/script/test_sqlite_resume.py`: test_a_resume_has_the_output_and_rows_of_plain_python.
- **Cost:** None measured.
