# Threads that shared a SQLite connection lost an open transaction

- **Found by:** A model that attacked the fixes
- **How it showed:** Two rows were missing after a resume in which threads came in another order.
- **Cause:** A statement from before that transaction, which replay came to late, was taken for its end.
- **Fix:** Such a statement leaves the open transaction alone.
- **Test:** `tests/script/test_sqlite_resume.py`:
  test_an_open_transaction_outlasts_an_earlier_statement_that_replay_comes_to_late.
- **Cost:** Nothing.
