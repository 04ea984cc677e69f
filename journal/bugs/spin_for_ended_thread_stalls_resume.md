# A spin keeps replay waiting for a thread that has ended

- **Found by:** A model that tried to break the comparison of output
- **How it showed:** A thread ended without a call that it had made in the run. The main thread spun for another that was next in the order, and the resume stalled for 10 minutes.
- **Cause:** While the process computes, replay takes it that the thread whose turn it is may yet come.
- **Fix:** Computing does not extend the wait for a thread that has ended. For one that lives, or has not been started, a spin cannot be told from work that leads to its call, so that stall stays open.
- **Test:** `tests/script/test_resumes_still_open.py`.
- **Cost:** None.
