# Dropped connection parks

- **Found by:** A model that tested the drivers
- **How it showed:** A connection dropped without `close` parked every resume.
- **Cause:** libpq's goodbye met the fence.
- **Fix:** It is sent under a permit.
- **Test:** `tests/script/test_databases.py`: test_a_driver_does_what_it_does_under_python, the case "connections that
  are dropped".
- **Cost:** None.
