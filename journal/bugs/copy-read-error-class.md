# A bad byte in a COPY's file raised another error

- **Found by:** A model that attacked the fixes
- **How it showed:** With no crash, psycopg2's `copy_from` raised `UnicodeDecodeError` for `QueryCanceled`.
- **Cause:** The file is read before the call, outside the driver.
- **Fix:** The driver is given a file that raises the same error.
- **Test:** `tests/script/test_databases.py`: a copy from a file with a bad byte.
- **Cost:** None.
