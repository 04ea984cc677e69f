# A row of totals is run as data

- **Found by:** A model that tried tables as people save them
- **How it showed:** The batch had one run too many.
- **Cause:** Such a row has the header's width.
- **Fix:** None yet.
- **Test:** `tests/client/test_rows.py`: test_a_table_that_could_be_misread_is_refused, one case of which is expected to fail.
- **Cost:** None measured.
