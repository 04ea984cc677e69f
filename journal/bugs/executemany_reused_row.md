# Executemany reused row

- **Found by:** A model that tested the connectors
- **How it showed:** `executemany` wrote the last row every time.
- **Cause:** The generator was listed before the driver converted anything.
- **Fix:** psycopg2 makes each statement as its parameters are drawn. For psycopg each set is copied then.
- **Test:** `tests/script/test_databases.py`: test_a_driver_does_what_it_does_under_python, the case "a generator that
  fills one row again".
- **Cost:** A recorded call for each row of an iterator, with psycopg2.
