# Savepoint error parks redo

- **Found by:** A model that tested the drivers
- **How it showed:** A transaction with a caught error could never be made again.
- **Cause:** Replay had closed the cursor that failed.
- **Fix:** Such a cursor is only shown as closed.
- **Test:** `tests/script/test_databases.py`: test_a_driver_does_what_it_does_under_python, the case "an error on a
  cursor that is then closed".
- **Cost:** None.
