# A task's last calls after Ctrl-C left no way on

- **Found by:** a model that stopped threaded scripts at random moments
- **How it showed:** With `finally: await tell(...)` in the main task, a resume said that replay had diverged, and could not
  be settled.
- **Cause:** The resume did not hear the Ctrl-C, so it never came to those calls.
- **Fix:** A task's calls under a cancellation that ends the run as Ctrl-C are treated as the main thread's: see
  ctrl-c-raised-by-every-resume.md.
- **Test:** tests/script/test_ctrl_c.py, `test_so_do_those_of_a_task`.
- **Cost:** None measured by itself.
