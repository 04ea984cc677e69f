# Replay saw its own append too early

- **Found by:** A model that tested resuming
- **How it showed:** A read gave lines that the script had yet to write.
- **Cause:** The last look before a crash was forgotten, though the open file had changed after it.
- **Fix:** A look at a file that is being written is kept.
- **Test:** `tests/script/test_files_proof.py`: test_a_look_at_a_file_that_is_being_written_is_not_forgotten.
- **Cost:** None measured by itself.
