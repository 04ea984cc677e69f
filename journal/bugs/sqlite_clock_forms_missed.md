# `julianday()` in a database in memory was not replayed

- **Found by:** A model that tested the connectors
- **How it showed:** The run parked for good, since it printed another time.
- **Cause:** The pattern for uses of the clock lacked the forms with no time given.
- **Fix:** It has them. A bound `'now'`, and a first use inside a loop over another query, are still open.
- **Test:** `tests/script/test_sqlite_resume.py`: test_a_database_in_memory_draws_the_same_again.
- **Cost:** None measured.
