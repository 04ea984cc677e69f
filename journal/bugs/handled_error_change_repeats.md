# A change made for a handled error was made twice

- **Found by:** A model that tested resuming
- **How it showed:** A row and a message came twice.
- **Cause:** It counted as the clean-up of a later, unrelated failure.
- **Fix:** Only changes made under the fatal exception, or one in its chain, count.
- **Test:** `tests/script/test_files_proof.py`: test_a_change_for_an_error_that_was_handled_is_no_clean_up.
- **Cost:** None measured by itself.
