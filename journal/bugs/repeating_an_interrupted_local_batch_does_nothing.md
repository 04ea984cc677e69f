# Repeating an interrupted local batch did nothing

- **Found by:** A model that tested batches and projects
- **How it showed:** It exited with 1 at once.
- **Cause:** The client read the status before the driver had made the rows wait.
- **Fix:** They are made to wait before the driver starts.
- **Test:** `tests/client/test_batches.py`: test_a_local_batch_whose_rows_had_all_begun_goes_on_when_it_is_repeated.
- **Cost:** None measured.
