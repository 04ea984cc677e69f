# A redo wrote what a reused buffer held last

- **Found by:** A model that attacked the fixes
- **How it showed:** A transaction of inserts with `psycopg2.Binary(buffer)` parked, and once settled wrote the last content in
  every row.
- **Cause:** `Binary` cannot be copied, so replay kept the script's own object.
- **Fix:** It is built again around a copy.
- **Test:** `tests/script/test_databases.py`: a buffer that is filled again.
- **Cost:** None.
