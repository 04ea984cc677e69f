# A resume parked if Ctrl-C had made the script save to a new database

- **Found by:** A model that stopped ordinary scripts at random times
- **How it showed:** `finally: memory.backup(sqlite3.connect(path))` parked each time.
- **Cause:** SQLite cannot serialize an empty database, so there was no copy to go back to.
- **Fix:** An empty database has an empty copy.
- **Test:** `tests/script/test_files_proof.py`: test_a_database_that_a_clean_up_has_begun_is_taken_back.
- **Cost:** None measured.
