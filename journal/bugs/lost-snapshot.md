# A resumed transaction saw later writes than its snapshot had

- **Found by:** A model that read the earlier fixes, and one that tested the connectors
- **How it showed:** A `repeatable read` transaction counted a row that had been committed on another connection after the
  transaction began.
- **Cause:** Making the statements again takes a new snapshot. Only the reads from before the crash were compared.
- **Fix:** A further read in that transaction parks. MySQL has snapshots by default, so there only the script's own committed
  writes to a table of that read count. Counting from the transaction's first statement was tried there, and parked an
  ordinary script with two connections. Asking PostgreSQL whether anything has been committed since was rejected: it needs a
  query in each live transaction, and the answer is yes on any server that is in use.
- **Test:** `tests/script/test_databases.py`: the snapshot of psycopg and of pymysql, and a snapshot that was asked for.
- **Cost:** Nothing without a crash. A script that asks for a snapshot, and reads in it after a crash, parks.
