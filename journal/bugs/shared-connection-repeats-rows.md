# Threads on one connection had a committed row written again

- **Found by:** A model that tested the connectors
- **How it showed:** A resume inserted an autocommitted row twice. With no crash, psycopg's notices later raised `AttributeError`.
- **Cause:** The connection's status was read, and its handlers of notices were swapped, outside the driver's lock. Another
  thread's statement in flight then passed for an open transaction.
- **Fix:** A session has a lock, which a live call holds from before its intent until its outcome is recorded. Replayed calls do
  not take it. Nor does the end of replay: a first version took it there, and deadlocked. A COPY has a lock of its own, since another thread may end it. Nobody waits for a holder that is in a signal's handler and waits for threads there, or it would deadlock. That leaves the race open in such a handler.
- **Test:** `tests/script/test_databases.py`: threads on one connection, and threads that share its notices and copies.
- **Cost:** Calls on one connection no longer overlap the saving of each other's records.
