# Workers that left after Ctrl-C left again on the resume

- **Found by:** a model that attacked the fixes to threads
- **How it showed:** Workers in `get(timeout=3)` timed out as the script died. The resume replayed that, and later jobs were
  never done, with exit code 0.
- **Cause:** Outcomes of waits were kept though the Ctrl-C that caused them was forgotten.
- **Fix:** If the script dies of it, those of a queue that ran dry are forgotten, and so are all that follow an event or an
  item from its clean-up.
- **Test:** tests/script/test_ctrl_c.py, `test_a_worker_that_ran_out_of_jobs_after_it_does_the_rest`.
- **Cost:** None measured by itself.
