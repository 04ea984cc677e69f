# A buffered log repeats lines on a resume

- **Found by:** A model that tested local runs, batches and retries
- **How it showed:** Behind a `MemoryHandler`, a line came twice after an exception and a resume. After Ctrl-C in a tool, one was once left out.
- **Cause:** The buffer is flushed at exit, and a log keeps its last lines. Replay stops matching them at the next call, before the buffer is flushed again.
- **Fix:** None yet, and none was tried. Those lines would have to be taken back, as they are for any other file.
- **Test:** `tests/reproductions/local/buffered_log_repeats_lines_on_resume.py`.
- **Cost:** It is open.
