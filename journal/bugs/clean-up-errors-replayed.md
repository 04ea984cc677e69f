# Threads met again the errors that a clean-up had caused

- **Found by:** A model that tested the core
- **How it showed:** Ctrl-C removed a `TemporaryDirectory` under workers. The resume put it back, told them that it was
  missing, and exited with 0 and 3 of 12 results.
- **Cause:** Only the main thread's notes were forgotten. The clean-up's first listing of the folder stayed too, as it
  came before the first change.
- **Fix:** Both are forgotten with the clean-up.
- **Test:** `tests/script/test_last_words.py`: test_a_thread_does_not_meet_again_an_error_that_the_clean_up_had_caused,
  and test_a_tasks_clean_up_lists_its_folder_anew.
- **Cost:** Nothing.
