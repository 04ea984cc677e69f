# A resume committed a psycopg2 block that the script rolled back

- **Found by:** A model that tested the connectors
- **How it showed:** With autocommit on, both rows of a failed `with conn:` block were there.
- **Cause:** The driver leaves the block before it calls `rollback`, so the redo ran in no transaction.
- **Fix:** After replay, the block is left only once its commit or rollback is made.
- **Test:** `tests/script/test_databases.py`: a block with autocommit that is rolled back.
- **Cost:** None measured.
