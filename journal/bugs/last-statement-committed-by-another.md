# A thread's last rows were inserted twice, if another thread had committed them

- **Found by:** A model that attacked the fixes
- **How it showed:** A worker inserted what it had at SIGTERM, and the main thread committed. The resume inserted all
  rows again, and exited with 0.
- **Cause:** The check looked for a commit only among the worker's own notes.
- **Fix:** It asks whether the statement's transaction was committed, and parks.
- **Test:** `tests/script/test_last_words.py`:
  test_a_statement_that_another_thread_has_committed_is_not_made_again_unasked.
- **Cost:** That park.
