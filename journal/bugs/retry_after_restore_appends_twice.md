# A retry after a restore appended twice

- **Found by:** A model that tested the operator's tools
- **How it showed:** A line and a SQLite row were doubled, with exit code 0.
- **Cause:** A record that may be short held back requests and commands, but not changes to files.
- **Fix:** Such a retry parks before its first change to each shared file.
- **Test:** `tests/client/test_retry.py`: test_a_retry_of_a_run_in_doubt_asks_before_it_changes_any_file.
- **Cost:** One settlement for each file.
