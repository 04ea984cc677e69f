# A local resume parked if the script had renamed a file that it kept open

- **Found by:** A model that stopped ordinary scripts at random times
- **How it showed:** Rotating a `WatchedFileHandler`'s log parked the run.
- **Cause:** The first name counted as scaffolding, which cannot be moved to a lasting place.
- **Fix:** A file that is renamed and never closed in the record gets a scratch file.
- **Test:** `tests/script/test_files_proof.py`: test_a_file_that_is_renamed_while_it_is_open_needs_no_operator.
- **Cost:** None measured.
