# DISCARD ALL parked a resume for good

- **Found by:** A model that tested the connectors
- **How it showed:** A psycopg session that had been reset under a brief autocommit could not be restored.
- **Cause:** Settings were made again inside a transaction, which that statement refuses.
- **Fix:** They are made under autocommit, as for psycopg2.
- **Test:** `tests/script/test_databases.py`: a session that was reset.
- **Cost:** None.
