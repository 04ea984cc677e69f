# A write that had failed failed on every resume

- **Found by:** A model that tested resuming
- **How it showed:** The same error came for a folder that was there.
- **Cause:** The failure was replayed.
- **Fix:** Failed changes that only the script's death followed are forgotten.
- **Test:** `tests/script/test_files_proof.py`: test_a_change_on_which_the_script_has_failed_is_tried_again.
- **Cost:** None measured by itself.
