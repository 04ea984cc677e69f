# A worker's `finally` was not taken back after an exception

- **Found by:** A model that tested local runs, batches and retries
- **How it showed:** After a mend, the resume tested the restored file in place of the edit.
- **Cause:** Only the main thread's clean-up is taken back, and a thread's changes counted as late only after a signal.
- **Fix:** If a thread changed files while it handled the exception that ended the script, the resume parks before new work.
- **Test:** `tests/reproductions/local/workers_finally_after_exception_is_not_taken_back.py`.
- **Cost:** Such a resume needs `settle --not-done`, or a retry.
