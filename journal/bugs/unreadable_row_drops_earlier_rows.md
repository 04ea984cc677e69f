# Unreadable row drops earlier rows

- **Found by:** A model that tested the connectors
- **How it showed:** Rows before one that could not be converted vanished.
- **Cause:** Our own `fetchall` had moved the real cursor past them.
- **Fix:** Such a result is fetched row by row, and the error is saved in the row's place.
- **Test:** `tests/script/test_databases.py`: test_a_driver_does_what_it_does_under_python, the case "a row that cannot
  be converted".
- **Cost:** None.
