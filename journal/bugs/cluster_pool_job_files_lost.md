# A cluster resume lost the files that a thread had written in its new folder

- **Found by:** A model that tested the core
- **How it showed:** `job0/source.txt` was missing, with exit code 0.
- **Cause:** A later snapshot had the folder, for its time, so the `mkdir` was left out, and the file had nowhere to go.
- **Fix:** A folder is made or renamed again though a snapshot has it. If that snapshot has been applied, a rename
  merges the two.
- **Test:** `tests/script/test_files_proof.py`:
  test_a_threads_files_are_rebuilt_in_a_folder_that_a_command_went_on_to_change.
- **Cost:** None measured.
