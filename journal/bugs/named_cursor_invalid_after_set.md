# Named cursor invalid after set

- **Found by:** A model that tested the drivers
- **How it showed:** A named cursor was invalid after a resume.
- **Cause:** Restoring settings committed, which moves psycopg2's mark.
- **Fix:** They are made in no transaction.
- **Test:** `tests/script/test_databases.py`: test_a_driver_does_what_it_does_under_python, the case "a named cursor
  after a setting".
- **Cost:** None.
