# Replay gave another content of the same size and time

- **Found by:** A model that tested resuming
- **How it showed:** An earlier version was read in place of a later one.
- **Cause:** Copies were known by inode, size and modification time.
- **Fix:** And by the time of the inode's last change, which nobody can set.
- **Test:** `tests/script/test_files_proof.py`: test_a_file_whose_size_and_time_are_kept_is_read_as_it_was.
- **Cost:** None measured by itself.
