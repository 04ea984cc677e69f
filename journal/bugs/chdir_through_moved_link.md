# Appends were repeated in the wrong folder after `chdir`

- **Found by:** A model that tested resuming
- **How it showed:** Earlier lines went to the latest release's file.
- **Cause:** Replay followed the link as it was now.
- **Fix:** The folder that was reached is recorded.
- **Test:** `tests/script/test_files_proof.py`: test_changes_by_another_way_are_made_once.
- **Cost:** None measured by itself.
