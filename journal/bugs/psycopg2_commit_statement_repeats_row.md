# Psycopg2 commit statement repeats row

- **Found by:** A model that tested the connectors
- **How it showed:** After `execute("COMMIT")`, an insert that was cut short went twice.
- **Cause:** psycopg2 then begins no transaction, but the insert counted as inside one.
- **Fix:** The driver's and the server's status together tell that it commits by itself.
- **Test:** `tests/script/test_databases.py`: test_a_driver_does_what_it_does_under_python, the case "a commit by
  statement".
- **Cost:** None.
