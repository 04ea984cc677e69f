# A loop over a SQLite cursor got rows twice

- **Found by:** A model that tested resuming
- **How it showed:** With `order by random()`, some people were notified twice.
- **Cause:** As in sqlite_cursor_skips_rows.
- **Fix:** As there: the run parks.
- **Test:** `tests/script/test_sqlite_resume.py`: test_a_loop_whose_rows_now_come_in_another_order_parks.
- **Cost:** None measured by itself.
