# A retry repeats C code's appends

- **Found by:** A model that tested retries
- **How it showed:** A file that C code had appended to got the same bytes again.
- **Cause:** The tracer left a retry at its first step, and knew nothing of the earlier run.
- **Fix:** The tracer stays until the retry has made more steps than the earlier runs, and has come to all their side effects. The retry parks before C code opens, to add to it or edit it, a file that has changed since those began.
- **Test:** `tests/client/test_retry.py`
- **Cost:** About 50 µs for each system call in that part of a retry.
