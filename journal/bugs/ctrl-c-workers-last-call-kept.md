# A worker's closing call counted as the final one

- **Found by:** a model that attacked the fixes to threads
- **How it showed:** After `finally: stop.set()`, a thread posted its commit. The resume did the remaining rows, and no
  commit. It was a regression, and never released.
- **Cause:** Only the main thread's last calls parked the run.
- **Fix:** A thread's calls count too once the clean-up has set an event, or has put the item that the thread took. Jobs that
  were queued before are left alone, since a settlement would repeat them. A plain flag is seen only if the thread was polling with sleeps.
- **Test:** tests/script/test_ctrl_c.py, `test_so_do_those_of_a_thread_that_it_told_to_stop`.
- **Cost:** None measured by itself.
