# A thread's clean-up at Ctrl-C went unnoticed

- **Found by:** A model that tested local runs, batches and retries
- **How it showed:** The resume ended with 0, without the results that the thread had removed.
- **Cause:** Threads' changes were checked only if no thread was left at the end, and a daemon thread always is.
- **Fix:** At the script's end, any change from after a signal that replay has not come to parks the run.
- **Test:** `tests/reproductions/local/threads_clean_up_at_ctrl_c_stays_unnoticed.py`.
- **Cost:** None measured.
