# The reads that we repeat under a lock changed a run that never crashed

- **Found by:** A model that attacked the fixes
- **How it showed:** A view over `nextval` gave 1, 3 and 5. A slow query ran four times, an insert waited for another table's
  lock, and a notification was taken off the socket.
- **Cause:** Every earlier read was made again after every commit.
- **Fix:** A read is repeated only after a write to its table, if it names no table that the script has not written, and not
  on a session that listens. Only the first round is free of the limit on time.
- **Test:** `tests/script/test_databases.py`: a read under a lock is not made again if it may have an effect.
- **Cost:** A read that joins a table which the script only reads can park a resume.
