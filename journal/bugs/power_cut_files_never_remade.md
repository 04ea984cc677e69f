# Files that a disk had forgotten were never made again

- **Found by:** A model that tested disks and power cuts
- **How it showed:** They were missing, with exit code 0.
- **Cause:** A missing file was taken for consumed.
- **Fix:** A folder that is older than a change to it shows the loss. All changes from there on are made again.
- **Test:** `tests/script/test_files_proof.py`: test_files_that_a_disk_has_forgotten_are_made_again.
- **Cost:** None measured by itself.
