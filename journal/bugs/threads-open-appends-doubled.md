# Threads that each had one file open at Ctrl-C appended their lines twice

- **Found by:** A model that attacked the fixes
- **How it showed:** Jobs of a pool wrote in `with open(path, "a")` around a call. After 7 of 10 random stops, lines
  were there twice, with exit 0.
- **Cause:** The lines yet to be matched are kept by path, and the first thread to close the file dropped them for all.
- **Fix:** They are kept until the last of those is closed, and reach back to where the earliest began.
- **Test:** `tests/script/test_last_words.py`:
  test_threads_that_each_had_a_file_open_at_the_signal_append_their_lines_once.
- **Cost:** Nothing.
