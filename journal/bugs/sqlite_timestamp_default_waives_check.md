# A timestamp default let a redone transaction overwrite another's commit

- **Found by:** A model that tested the connectors
- **How it showed:** A balance was 70 where it should have been 570.
- **Cause:** Any mention of the clock or of chance in the schema excused all differences in a redo's rows.
- **Fix:** Only a cell that now holds the present time may differ. Replacing SQLite's clock in every live run would make
  that equal too, but was judged too risky.
- **Test:** `tests/script/test_sqlite_resume.py`:
  test_a_transaction_may_draw_the_time_again_and_nothing_else_may_differ.
- **Cost:** None measured.
