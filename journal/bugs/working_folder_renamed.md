# A script that had renamed its working folder failed on a resume

- **Found by:** A model that fixed files
- **How it showed:** It got `FileNotFoundError` for a relative path, or parked.
- **Cause:** Replay left the rename out, so the process stayed under the old name, in a folder that was then removed.
- **Fix:** Replay follows a rename of the working folder, or of one above it, and so do descriptors of folders. A move by a command still parks.
- **Test:** `tests/script/test_files_replayed.py`: test_the_script_stays_in_a_folder_that_it_has_renamed.
- **Cost:** A `getcwd` for each replayed rename.
