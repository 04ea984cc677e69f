# A job that Ctrl-C both submitted and cancelled parked the resume for good

- **Found by:** A model that tested the core
- **How it showed:** With `await asyncio.to_thread(save)` in a `finally`, the resume waited 60 s for a cancel and parked, and
  `settle` refused.
- **Cause:** A cancel was left out of the record only if the job had begun before the signal.
- **Fix:** It is also left out while the signal is unwinding the main thread.
- **Test:** `tests/script/test_ctrl_c.py`: test_a_job_that_was_both_submitted_and_cancelled_by_the_ctrl_c_is_done_by_the_resume.
- **Also:** The first fix covered only the main thread. Under `asyncio.run` a callback cancels, so it now holds for any, until the script goes on.
- **Cost:** Nothing until a signal has come.
