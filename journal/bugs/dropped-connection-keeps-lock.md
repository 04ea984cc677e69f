# A dropped connection kept its advisory lock

- **Found by:** A model that tested the connectors
- **How it showed:** With no crash, three of four jobs found the lock taken.
- **Cause:** The reads that are kept for making again held their cursor, and so the connection, in a cycle.
- **Fix:** Only their arguments are kept. A restored session also lets go of the calls that it had replayed.
- **Test:** `tests/script/test_databases.py`: a connection that has read under a lock is freed as it is dropped.
- **Cost:** None.
