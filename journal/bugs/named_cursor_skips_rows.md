# Named cursor skips rows

- **Found by:** A model that tested the connectors
- **How it showed:** A named cursor gave 300 of 5,000 rows to a loop over `islice`.
- **Cause:** Each `iter` made a generator with its own batch.
- **Fix:** The batch stays with the cursor.
- **Test:** `tests/script/test_databases.py`: test_a_driver_does_what_it_does_under_python, the case "batches from a
  cursor on the server".
- **Cost:** None.
