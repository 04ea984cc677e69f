# Session time zone not shown

- **Found by:** A model that tested the connectors
- **How it showed:** Replay computed a time in the server's zone.
- **Cause:** Settings were made only at the first live call.
- **Fix:** Those that libpq shows are recorded, and set as replay passes them.
- **Test:** `tests/script/test_databases.py`: test_a_driver_does_what_it_does_under_python, the case "settings that the
  driver shows".
- **Cost:** Twelve calls of libpq for each statement.
