# A default time parked a redone transaction

- **Found by:** A model that attacked the fixes
- **How it showed:** The redone insert drew a new time, so a query's rows differed.
- **Cause:** Our regression. Only the query's own text was searched for times and chance.
- **Fix:** The schema and the transaction's other statements are too. Such a transaction's rows go unchecked.
- **Test:** `tests/script/test_sqlite_resume.py`: test_a_transaction_that_read_back_a_default_of_chance_goes_on.
- **Cost:** None measured by itself.
