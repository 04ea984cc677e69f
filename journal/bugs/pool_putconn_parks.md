# Pool putconn parks

- **Found by:** A model that tested the drivers
- **How it showed:** `putconn` in a transaction parked every resume.
- **Cause:** The pool asks libpq for the status.
- **Fix:** It is rolled back as it was.
- **Test:** `tests/script/test_databases.py`: test_a_driver_does_what_it_does_under_python, the case "a connection that
  goes back to its pool in a transaction".
- **Cost:** None.
