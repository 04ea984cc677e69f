# Writes were lost after a command had moved an open file

- **Found by:** A model that tested the core
- **How it showed:** On a cluster they were missing. Locally the file was made again under its old name.
- **Cause:** The handle kept its old path.
- **Fix:** A command's exit has the new paths of the open files, from `/proc/self/fd`. In a rebuilt folder the
  descriptor is tied to the snapshot's new file.
- **Test:** `tests/script/test_files_proof.py`: test_an_open_file_is_followed_to_where_a_command_has_moved_it,
  test_a_cluster_run_follows_an_open_file_that_a_command_has_moved.
- **Cost:** One `stat` for each open file after each command.
