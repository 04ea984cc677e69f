# Thread in query repeats commits

- **Found by:** A model that tested the connectors
- **How it showed:** A resume committed another thread's transactions again.
- **Cause:** A query that was cut short ended the replay for all threads, and sessions were then restored before
  replayed calls.
- **Fix:** Such a call waits for the rest of the record. A session is restored only before a call that is known to be
  live.
- **Test:** `tests/script/test_databases.py`:
  test_a_query_that_was_cut_short_in_one_thread_repeats_no_commit_of_another.
- **Cost:** None.
