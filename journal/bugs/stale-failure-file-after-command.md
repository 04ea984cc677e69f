# A worker's note of a command that Ctrl-C had killed outlived the resume

- **Found by:** A model that tested the core
- **How it showed:** The resume reported three failed jobs that had passed, and exited with 0.
- **Cause:** Once any command had ended, the check for threads' changes that replay never came to was off.
- **Fix:** A command does not turn it off for changes from after a signal.
- **Test:** `tests/script/test_last_words.py`:
  test_what_a_thread_wrote_only_as_it_stopped_does_not_stay_unnoticed_after_a_command.
- **Cost:** The run parks, but only once the threads have ended, so the script may have seen the file by then.
