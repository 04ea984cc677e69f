# What was written by name to an open file was wiped out

- **Found by:** A model that tested resuming
- **How it showed:** A file held open for `flock` went back to its first content.
- **Cause:** The idle handle's scratch file replaced the real one.
- **Fix:** Replay passes writes on to other handles of the file, and a handle that has written nothing overwrites
  nothing.
- **Test:** `tests/script/test_files_proof.py`: test_what_was_written_by_name_to_an_open_file_stays.
- **Cost:** None measured by itself.
