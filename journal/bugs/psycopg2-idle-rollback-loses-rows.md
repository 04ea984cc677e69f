# A rollback that did nothing cost a resume its rows

- **Found by:** A model that tested the connectors
- **How it showed:** After a `BEGIN` statement under autocommit, psycopg2's `rollback()` does nothing. A resume lost the rows
  before it.
- **Cause:** Any rollback was taken to end the transaction.
- **Fix:** It does not if the driver knows of no transaction.
- **Test:** `tests/script/test_databases.py`: a rollback that the driver leaves out.
- **Cost:** None.
