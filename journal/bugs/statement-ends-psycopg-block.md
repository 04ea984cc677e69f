# A `ROLLBACK` statement inside psycopg's `transaction()` broke the resume

- **Found by:** A model that read the earlier fixes
- **How it showed:** Leaving the block raised an error about nesting, and its later rows were not committed. After a
  `rollback()` that the block had refused, the earlier rows were lost.
- **Cause:** The block's start was dropped with the transaction that had ended, so the driver did not count it. A refused
  `rollback()` was taken for one that had happened.
- **Fix:** The session follows the blocks that the script is in, and gives the driver that count after a restore.
- **Test:** `tests/script/test_databases.py`: a rollback by statement inside a block, and a rollback that a block refuses.
- **Cost:** None measured.
