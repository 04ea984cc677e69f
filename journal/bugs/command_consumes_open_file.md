# An open log that a command had compressed was made again, empty

- **Found by:** A model that attacked the fixes
- **How it showed:** The resume left an empty file under the old name.
- **Cause:** Nothing noted that the file had lost its name, unless it also grew.
- **Fix:** A command's exit notes that too.
- **Test:** `tests/script/test_files_proof.py`: test_an_open_file_that_a_command_has_removed_is_not_made_again.
- **Cost:** None measured.
