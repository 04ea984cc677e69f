# Rows committed in `finally` were inserted again

- **Found by:** A model that tested resuming
- **How it showed:** The last partial batch was there twice.
- **Cause:** A commit was neither taken back nor parked for.
- **Fix:** The database is copied before a clean-up's commit, and restored if nobody has committed since. Otherwise the
  run parks.
- **Test:** `tests/script/test_files_proof.py`: test_rows_that_a_clean_up_has_committed_are_taken_back.
- **Cost:** Two reads of the database, of up to 64 MiB, as the script stops.
