# Copy out names stdin

- **Found by:** A model that tested the connectors
- **How it showed:** An export of a column named `stdin` was empty.
- **Cause:** The direction was taken from those letters anywhere.
- **Fix:** It is read from the statement's outer clause.
- **Test:** `tests/script/test_databases.py`: test_a_driver_does_what_it_does_under_python, the case "an export that
  names stdin".
- **Cost:** None.
