# A COPY from a file whose header was skipped parked every resume

- **Found by:** A model that tested the connectors
- **How it showed:** After `next(file)`, psycopg2's `copy_from` of a tiny file was not recorded.
- **Cause:** `tell` raises after `next`, so the file passed for a stream.
- **Fix:** Its size on disk decides then.
- **Test:** `tests/script/test_databases.py`: a copy from a file whose header was skipped.
- **Cost:** None.
