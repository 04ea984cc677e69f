# A table as a batch's rows runs its columns' names

- **Found by:** A model that tested the connectors
- **How it showed:** `submit_batch(each=DataFrame)` made one run for each column, with its name as the argument.
- **Cause:** `rows.read` iterated whatever it was given.
- **Fix:** Something with `columns` is refused, with the way to pass its rows.
- **Test:** `tests/client/test_rows.py`.
- **Cost:** None.
