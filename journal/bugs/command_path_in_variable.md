# A command's file on another machine was missed if a variable or a folder above named it

- **Found by:** A model that read the known issues
- **How it showed:** `echo text > $OUT/deep/data` was lost with no park when the run moved.
- **Cause:** Only the command's literal words were looked at, and a folder only by its own time.
- **Fix:** Variables are expanded, and a named folder of up to 2,000 entries is searched. Paths that a command does not
  name at all are still open: seeing them takes a trace of its system calls.
- **Test:** `tests/script/test_files_elsewhere.py`:
  test_nor_without_a_file_that_a_command_names_by_a_variable_or_by_a_folder_above_it.
- **Cost:** On a cluster, up to 2,000 `stat`s after a command that names a folder elsewhere.
