# A command's append to a thread's open file was lost on a cluster

- **Found by:** A model that reproduced the limits in the docs
- **How it showed:** The line was missing after the resume.
- **Cause:** Only a new inode or a named path was noticed.
- **Fix:** So is a file that ends elsewhere than the script's last write, and the run parks.
- **Test:** `tests/script/test_files_proof.py`:
  test_a_commands_append_to_an_open_file_that_it_does_not_name_is_not_lost.
- **Cost:** None measured by itself.
