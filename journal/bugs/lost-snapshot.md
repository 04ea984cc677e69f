# A resumed transaction saw the script's own later writes

- **Found by:** A model that read the earlier fixes
- **How it showed:** A `repeatable read` transaction counted a row that the script had committed on another connection after
  the transaction began.
- **Cause:** Making the statements again takes a new snapshot. Only the reads from before the crash were compared.
- **Fix:** A further read in that transaction parks if the script made a side effect after the snapshot. MySQL has snapshots
  by default, so there only the script's own committed writes to a table of that read count. Parking for any side effect
  there was tried, and parked an ordinary script with two connections. Others' writes alone need no park: the transaction is
  then one that began later.
- **Test:** `tests/script/test_databases.py`: the snapshot of psycopg, and of pymysql.
- **Cost:** Nothing without a crash. A script that holds an explicit snapshot across a side effect may park.
