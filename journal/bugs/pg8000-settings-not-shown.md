# pg8000 showed a new session's settings on replay

- **Found by:** A model that compared each driver with plain Python
- **How it showed:** `parameter_statuses` had UTC after the script had set another zone.
- **Cause:** The server's reports were not saved.
- **Fix:** They are saved with the statement.
- **Test:** `tests/script/test_databases.py`: a setting that the driver shows.
- **Cost:** None measured.
