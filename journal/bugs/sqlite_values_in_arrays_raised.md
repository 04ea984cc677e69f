# `executemany` of a numpy array raised `ValueError`

- **Found by:** A model that attacked the fixes
- **How it showed:** With no crash, `executemany(sql, frame.values)` failed.
- **Cause:** The runtime asked whether the values were empty, which an array refuses to say.
- **Fix:** It asks that only of lists, tuples and dicts.
- **Test:** `tests/script/test_sqlite_resume.py`: test_a_resume_has_the_output_and_rows_of_plain_python, values in
  arrays.
- **Cost:** Nothing: the checks have changed places.
