# Psycopg2 commit statement loses rows

- **Found by:** A model that tested the connectors
- **How it showed:** After `execute("COMMIT")`, a resume lost all later rows.
- **Cause:** The new connection began a transaction that nothing committed.
- **Fix:** It is brought to the same state.
- **Test:** `tests/script/test_databases.py`: test_a_driver_does_what_it_does_under_python, the case "a commit by
  statement".
- **Cost:** None.
