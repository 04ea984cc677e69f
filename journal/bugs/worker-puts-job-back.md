# A worker went on without the file that it had put back at Ctrl-C

- **Found by:** A model that tested the core
- **How it showed:** The resume did not park, and died of the missing file.
- **Cause:** A late rename parked the run only if replay came to it again.
- **Fix:** It parks as the thread begins new work.
- **Test:** `tests/script/test_last_words.py`:
  test_a_thread_does_not_go_on_without_a_file_that_it_put_back_as_it_stopped.
- **Cost:** That park.
