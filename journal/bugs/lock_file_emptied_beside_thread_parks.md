# An emptied lock file parked a resume beside a thread

- **Found by:** A model that tried to break the fix for emptied spools
- **How it showed:** A script that opens its lock with `a+` and truncates it parked after any kill.
- **Cause:** Every truncation beside threads was noted, though nothing had been appended.
- **Fix:** The main thread's is noted only after an append through that handle.
- **Test:** `tests/reproductions/local/lock_file_emptied_beside_thread_parks.py`.
- **Cost:** None measured.
