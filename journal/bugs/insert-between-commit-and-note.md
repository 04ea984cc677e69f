# A thread's insert just after another's commit was lost on a resume

- **Found by:** A model that attacked the fixes
- **How it showed:** Threads shared a connection with no lock. After a kill, one row was missing, with exit 0. Such
  scripts also parked, since a redone insert got another row id.
- **Cause:** The insert came between the commit and its note, and got the number of the transaction that had ended. An
  open transaction was run again in replay's order.
- **Fix:** A statement and its note are one turn on their connection. The transaction is run again in the recorded
  order.
- **Test:** `tests/script/test_sqlite_resume.py`:
  test_a_threads_insert_just_after_anothers_commit_is_not_taken_for_committed, and
  test_an_open_transaction_outlasts_an_earlier_statement_that_replay_comes_to_late.
- **Cost:** A lock for each statement. An `executemany` from an iterator takes none, and a thread waits for 2 s at most,
  since the script's own code may run in a turn.
