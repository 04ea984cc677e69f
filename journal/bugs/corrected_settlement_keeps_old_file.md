# A file kept what a corrected settlement had first given

- **Found by:** A model that tested resuming
- **How it showed:** The saved file stayed empty.
- **Cause:** A differing last write was neither mended nor refused once it had been renamed.
- **Fix:** It parks the run.
- **Test:** `tests/script/test_files_proof.py`: test_a_replay_that_changes_files_in_another_way_parks.
- **Cost:** None measured by itself.
