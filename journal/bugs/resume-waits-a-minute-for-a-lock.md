# A resume stood still for a minute at a lock

- **Found by:** the durations of the test suite
- **How it showed:** A thread had its turn for a lock that a skipped tool had released in the run. The others waited 60 s for
  it.
- **Cause:** That patience is for a lock whose holder is still at work. It applied even when every other thread was itself
  waiting for the turn.
- **Fix:** The long patience applies only while some thread is free to release the lock.
- **Test:** tests/script/test_threads.py, `test_what_a_thread_changes_outside_any_tool_is_changed_once`, whose five cases
  took over 60 s each and now take 5. It passes either way, since no test may time the machine.
- **Cost:** None measured by itself.
