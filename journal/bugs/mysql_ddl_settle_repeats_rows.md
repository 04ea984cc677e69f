# Mysql ddl settle repeats rows

- **Found by:** A model that tested the drivers
- **How it showed:** Settling an ALTER as not done wrote earlier rows twice.
- **Cause:** It had committed them first.
- **Fix:** The operator is asked about those too.
- **Test:** `tests/script/test_databases.py`: test_ddl_that_was_cut_short_may_have_committed_the_transaction.
- **Cost:** A park, which can be settled.
