# A buffered log repeats lines on a resume

- **Found by:** A model that tested local runs, batches and retries
- **How it showed:** Behind a `MemoryHandler`, a line came twice after an exception and a resume. With any handler, a clean-up's line stayed.
- **Cause:** The buffer is flushed at exit, and a log kept its last lines. Replay stopped matching them at the next call, before the buffer was flushed again.
- **Fix:** The run notes where the lines of its stop begin, and a resume cuts them off. It parks if others have appended since. See [logs are appends](../logs-are-appends.md).
- **Test:** `tests/reproductions/local/buffered_log_repeats_lines_on_resume.py` and `tests/script/test_last_moments.py`.
- **Cost:** A resume removes the traceback that the failed attempt had logged.
