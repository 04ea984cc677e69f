# A sorted loop that was not read ahead saw its own updates

- **Found by:** A model that attacked the fixes
- **How it showed:** After a look at the first row, a `break`, or with `group by`, the resumed loop printed later
  values.
- **Cause:** Such a query is asked again, and only inserts parked it.
- **Fix:** Up to 200 rows are always read ahead. A sorted or grouped query that is asked again parks if the run has set
  a column that it shows.
- **Test:** `tests/script/test_sqlite_resume.py`: test_a_loop_over_groups_parks_rather_than_show_its_own_updates.
- **Cost:** A park for such a loop of over 10,000 rows with `select *`, though it may have set only the rows that it has
  had.
