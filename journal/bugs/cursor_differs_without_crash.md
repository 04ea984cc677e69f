# Cursor differs without crash

- **Found by:** A model that tested the drivers
- **How it showed:** Rows after a scroll, `rownumber`, a failed export and a closed connection all differed.
- **Cause:** The saved rows stood in for too much.
- **Fix:** Rows are converted anew after a scroll, and the rest follows the driver.
- **Test:** `tests/script/test_databases.py`: test_a_driver_does_what_it_does_under_python, the case "rows that the
  script changes, and reads again".
- **Cost:** None.
