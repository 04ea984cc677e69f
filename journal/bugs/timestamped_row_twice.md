# A row with the time was appended again

- **Found by:** A model that tested resuming
- **How it showed:** After a kill during computing, the last row came twice, with two times.
- **Cause:** The reading waited in memory, and replay dropped the last readings anyway.
- **Fix:** While a file is open for writing, a reading is written at once. Only readings that a read followed are dropped.
- **Test:** `tests/script/test_order.py`: test_a_line_with_the_time_is_not_appended_again.
- **Cost:** None measured by itself.
