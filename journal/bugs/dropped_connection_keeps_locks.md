# Dropped connection keeps locks

- **Found by:** A model that tested the drivers
- **How it showed:** A dropped connection kept its locks after a caught error.
- **Cause:** The error and its outcome held each other.
- **Fix:** An outcome lets go of its error as it raises it.
- **Test:** `tests/script/test_databases.py`: test_a_driver_does_what_it_does_under_python, the case "connections that
  are dropped".
- **Cost:** None.
