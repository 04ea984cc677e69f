# A cluster resume lost a file that a thread had renamed

- **Found by:** A model that tested the core
- **How it showed:** `version-1.txt` was missing, with exit code 0.
- **Cause:** A later snapshot had the file's first name, so its write was left out, and the rename found nothing.
- **Fix:** A file that is still to be renamed or removed is written again. If the snapshot has already replaced it, for
  another thread, the run parks.
- **Sibling:** Random scripts of two threads, run on a cluster, found the same for a file whose folder is renamed.
- **Test:** `tests/script/test_files_proof.py`:
  test_a_file_that_a_thread_has_renamed_is_rebuilt_though_a_command_used_its_name_again.
- **Cost:** None measured.
