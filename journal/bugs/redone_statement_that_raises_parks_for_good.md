# No settlement got past a statement that raised as it was made again

- **Found by:** A model that fixed the database clients
- **How it showed:** A key that was now taken left the run parked.
- **Cause:** That park had no key, since a failed transaction's commit saves nothing.
- **Fix:** `settle --done` goes on without the statements so far, also after a further crash.
- **Test:** `tests/script/test_database_redo.py`.
- **Cost:** None measured.
