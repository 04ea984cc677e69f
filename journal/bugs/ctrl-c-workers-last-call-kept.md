# A worker's closing call counted as the final one

- **Found by:** a model that attacked the fixes to threads
- **How it showed:** After `finally: stop.set()`, a thread posted its commit. The resume did the remaining rows, and no
  commit. It was a regression, and never released.
- **Cause:** Only the main thread's last calls parked the run.
- **Fix:** Replay tells a closing call from ordinary work: the run parks if the thread does not come to that call by itself.
  Two guesses made as the script died were tried first: that the clean-up had set an event, and that the thread had been
  polling. See ctrl-c-ordinary-thread-calls-sent-twice.md.
- **Test:** tests/script/test_ctrl_c.py, `test_so_do_those_of_a_thread_that_it_told_to_stop`.
- **Cost:** None measured by itself.
