# SQLite's own files parked a resume under a lost lock

- **Found by:** A model that attacked the fixes
- **How it showed:** A script took an advisory lock, listed its folder and used SQLite in WAL mode. Its resume parked twice on
  `-shm`.
- **Cause:** The check of listings took those files for another holder's work.
- **Fix:** It leaves out the logs of a file that is there.
- **Test:** `tests/script/test_databases.py`: SQLite's logs.
- **Cost:** None.
