# A buffered log repeats lines on a resume

- **Found by:** A model that tested local runs, batches and retries
- **How it showed:** Behind a `MemoryHandler`, a line came twice after an exception and a resume. With any handler, a clean-up's line stayed.
- **Cause:** The buffer is flushed at exit, and a log kept its last lines. Replay stopped matching them at the next call, before the buffer was flushed again.
- **Fix:** The run notes where the lines of its stop begin, and a resume cuts them off. It parks if others have appended since. See [logs are appends](../logs-are-appends.md).
- **Test:** `tests/reproductions/local/buffered_log_repeats_lines_on_resume.py` and `tests/script/test_last_moments.py`.
- **Cost:** A resume removes the traceback that the failed attempt had logged.

## After a second stop

The reproduction later failed in 7 of 60 runs with paused processes, which looked like a race. It was none. The records of a good and a bad run
differed only in an inode: the first stop had made the log, the resume had taken it back, and in the bad run the new log got the same inode.
The first stop's note then seemed to be about the new file, and the two stops' lines were joined in the order of a set.

Generated scripts with two or three stops showed two more causes, which need no chance. Four of 80 repeated lines before, and none of 240 does now.

| Cause | Rule |
|---|---|
| A note outlived the lines that it was about | It counts only for a handle that was opened before it. |
| The stops' lines were one text, so one stop's traceback hid the next one's buffered lines | Each stop's lines are kept apart, in the file's order. |
| A resume marked the log while its buffer still held a stop's lines, so the next resume looked only past them | While a handler holds records, such a log gets no mark until it gains a new line. |

The last rule at first held back the marks of every log that ended in a stop's lines. A model that had not written it ran about 340 generated scripts,
and found that a plain log then repeated more lines if it was moved after a second stop. It also found older repeats, which stay open: past a log's last mark,
a line comes again if it has a process id, or if the log has been moved.
