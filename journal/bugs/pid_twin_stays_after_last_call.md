# A pid-named file was counted twice if no new call followed

- **Found by:** A model that attacked the fixes
- **How it showed:** A listing after the last call had both files, and the old one stayed.
- **Cause:** The fix of pid_named_file_rows_twice.md acted only at the next new step.
- **Fix:** It also acts before any look or change that the record lacks.
- **Test:** `tests/script/test_files_proof.py`: test_a_listing_after_the_last_call_has_such_a_file_once.
- **Cost:** None measured.
