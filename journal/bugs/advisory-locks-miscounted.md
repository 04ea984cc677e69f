# A resume went on without a lock that the script still held

- **Found by:** A model that tested the connectors
- **How it showed:** An update was lost after an unlock that failed, or after `executemany` had taken two locks.
- **Cause:** Locks were counted from the words of statements.
- **Fix:** They are counted by rows, and a call that gave false does not count.
- **Test:** `tests/script/test_databases.py`: a read under a lock that is left.
- **Cost:** None measured.
