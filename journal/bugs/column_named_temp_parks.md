# Column named temp parks

- **Found by:** A model that tested the connectors
- **How it showed:** A column named `temp` parked every resume.
- **Cause:** That word anywhere meant a temporary table.
- **Fix:** Only CREATE TEMP and INTO TEMP do.
- **Test:** `tests/script/test_databases.py`: test_a_driver_does_what_it_does_under_python, the case "a column named
  temp, and functions that leave nothing".
- **Cost:** None.
