# A loop over equal rows parked, and settling skipped some

- **Found by:** A model that attacked the fixes
- **How it showed:** The script wrote only to another table.
- **Cause:** Our regression. Any write counted, and the settlement dropped every row that equalled a known one.
- **Fix:** Only writes that can take rows out of the query count. A settlement drops one row for each known one.
- **Test:** `tests/script/test_sqlite_resume.py`: test_a_loop_over_equal_rows_goes_on_if_it_writes_only_to_another_table.
- **Cost:** None measured by itself.
