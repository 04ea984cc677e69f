# `wait_for` returned true while its predicate was false

- **Found by:** a model that attacked the fixes to threads
- **How it showed:** After a resume, 8 to 11 threads held 2 places, and posts were lost with exit code 0. It was a regression
  of timed-condition-wait-ends-otherwise.md, and never released.
- **Cause:** The predicate was tested before the thread gave the lock up to wait for its turn, and not after.
- **Fix:** Only single waits are recorded, and the predicate is always tested under the lock that the script gets.
- **Test:** tests/script/test_order.py, "threads that share one place by a condition".
- **Cost:** None measured by itself.
