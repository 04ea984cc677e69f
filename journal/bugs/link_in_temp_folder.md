# Real files were changed again through a link in a temporary folder

- **Found by:** A model that tested resuming
- **How it showed:** Rows came twice.
- **Cause:** All below a rebuilt folder counted as rebuilt.
- **Fix:** Links are followed there.
- **Test:** `tests/script/test_files_proof.py`: test_changes_by_another_way_are_made_once.
- **Cost:** None measured by itself.
