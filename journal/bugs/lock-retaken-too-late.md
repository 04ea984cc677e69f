# A resume used a file before it had its database lock again

- **Found by:** A model that tested the connectors
- **How it showed:** Two workers added to a counter in a file under a lock. One was killed, resumed while the other held the lock,
  and an update was lost.
- **Cause:** The lock was taken again only at the next call, and the files were checked before the wait for it.
- **Fix:** It is taken again before any new look at a file or change to one, and the files are checked once it is held.
- **Test:** `tests/script/test_databases.py`: a resume waits for the next holder of a lock.
- **Cost:** Nothing without a crash.
