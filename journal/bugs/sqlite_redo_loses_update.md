# A redone SQLite transaction overwrote another's commit

- **Found by:** A model that tested resuming
- **How it showed:** A value worked out from an old row was committed.
- **Cause:** The rows of the transaction's queries were not compared.
- **Fix:** They are, and a difference parks.
- **Test:** `tests/script/test_sqlite_resume.py`: test_a_transaction_goes_on_only_if_what_it_read_still_holds.
- **Cost:** None measured by itself.
