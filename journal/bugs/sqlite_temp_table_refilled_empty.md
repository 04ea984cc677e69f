# A temporary table was filled again from rows that were gone

- **Found by:** A model that tested the connectors
- **How it showed:** The rows that had been moved through it were lost.
- **Cause:** It was filled at its transaction's end, when that commit no longer counted as a later change.
- **Fix:** The run parks if the same transaction went on to change the file.
- **Test:** `tests/script/test_sqlite_resume.py`: test_state_of_a_connection_that_cannot_be_restored_parks.
- **Cost:** None measured.
