# Replay wrote to a blob again

- **Found by:** A model that tested the connectors
- **How it showed:** A counter went up twice.
- **Cause:** A blob's writes have no note.
- **Fix:** Opening one for writing notes how the file is, and replay parks there if the file has changed. Parking
  always, as at first, also stopped scripts that only read.
- **Test:** `tests/script/test_sqlite_resume.py`: test_state_of_a_connection_that_cannot_be_restored_parks.
- **Cost:** None measured.
