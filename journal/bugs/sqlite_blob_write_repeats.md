# Replay wrote to a blob again

- **Found by:** A model that tested the connectors
- **How it showed:** A counter went up twice.
- **Cause:** A blob's writes have no note.
- **Fix:** Opening one for writing has a note, and replay parks there.
- **Test:** `tests/script/test_sqlite_resume.py`: test_state_of_a_connection_that_cannot_be_restored_parks.
- **Cost:** A park, also if the blob was only read and `readonly` was not given.
