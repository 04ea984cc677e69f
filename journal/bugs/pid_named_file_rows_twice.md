# Rows in a file named after the process id were there twice

- **Found by:** A model that tested the core
- **How it showed:** A merge of `results-*.jsonl` counted 8 rows for 5.
- **Cause:** Such names were excused on both sides of the account.
- **Fix:** As replay goes live, the old file is removed if the new one has all of it. The run parks if they overlap in
  part, or if the old one was consumed. Always parking would have stopped each script with a scratch file of such a
  name.
- **Test:** `tests/script/test_files_proof.py`: test_rows_in_a_file_that_is_named_after_the_process_are_there_once,
  test_such_a_file_is_not_written_again_once_it_has_been_consumed.
- **Cost:** None measured.
