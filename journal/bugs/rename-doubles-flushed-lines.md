# Lines that Ctrl-C had flushed were doubled if the resume renamed their open file

- **Found by:** A model that tested the core
- **How it showed:** The file had its first lines twice, with exit 0.
- **Cause:** The lines yet to be matched were kept under the old path.
- **Fix:** They follow a rename.
- **Test:** `tests/script/test_last_words.py`:
  test_lines_that_ctrl_c_flushed_are_there_once_if_the_resume_renames_their_open_file.
- **Cost:** Nothing.
