# A sorted loop over more than 10,000 rows parked if it marked its rows

- **Found by:** A model that attacked the fixes
- **How it showed:** `for row in db.execute('select * ... order by ...')` with `update ... where id = ?` in its body
  needed an operator after a kill.
- **Cause:** Only the first rows are saved. Any update of a selected column might have changed the rest.
- **Fix:** An update that names, by the query's unique column, a row that the script has had cannot change the rest, and
  no longer counts. Saving all rows was ruled out by a cluster's 4 MiB.
- **Test:** `tests/script/test_sqlite_resume.py`:
  test_a_long_sorted_loop_goes_on_if_it_has_set_only_rows_that_it_has_had.
- **Cost:** A resumed run keeps a small tuple for each statement that writes.
