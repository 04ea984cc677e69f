# Callproc lock lost

- **Found by:** A model that tested the drivers
- **How it showed:** A lock taken by `callproc` was not held after a resume.
- **Cause:** Every procedure counted as a plain write.
- **Fix:** It counts as the SELECT that the driver sends.
- **Test:** `tests/script/test_databases.py`: test_a_driver_does_what_it_does_under_python, the case "a lock taken by
  callproc".
- **Cost:** None.
