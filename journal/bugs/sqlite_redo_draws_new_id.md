# A redone transaction drew a new random id

- **Found by:** A model that tested the connectors
- **How it showed:** The script's later rows pointed to an id that was not stored.
- **Cause:** The same waiver as in sqlite_timestamp_default_waives_check.md.
- **Fix:** The run parks.
- **Test:** `tests/script/test_sqlite_resume.py`:
  test_a_transaction_may_draw_the_time_again_and_nothing_else_may_differ.
- **Cost:** A park if the crash comes in a transaction that has read back a random default.
