# Trying to break the comparison of output

A model that had written none of [the comparison](sums-of-output.md) ran 70 ordinary scripts against a server with random delays.
It killed or interrupted each twice at random moments, and compared the end with plain Python's and with 0.3.0's.
Fifteen also ran on a cluster. The figures are right resumes out of tries.

| Script | 0.3.0 | Before | After | Cause, and the rule that ended it |
|---|---|---|---|---|
| `if file.tell() == 0`, then a CSV header | 22/24 | 23/24 | 20/20 | A wrong answer: the header came twice. A scratch file that stands in for an append now has the real one's length. |
| loguru or structlog in a queue's worker or a `ThreadPool` | 6/6 | 0/6 | 8/8 | Their output was compared, but their clocks were not saved. Clocks are saved wherever the user's code is running. |
| joblib's progress on standard output | 4/4 | 0/3 | 4/4 | A library's own thread has no saved clocks or waits, so its writes have no account. |
| `requests.get` in a `ThreadPool` | 11/12 | 2/12 | 8/8 | urllib3's finaliser empties a queue at any moment, which renamed the job. An item that a library takes beneath the user's code is no new piece of work. |
| A log on standard output with `%(process)d` | 4/4 | 0/2 | 4/4 | Its ids are left out, as a file's are. Leaving out the whole log would have hidden races. |
| A lookup that forks, and runs again on replay | 4/4 | 0/2 | 4/4 | Only the live call began new accounts of blocks. |
| `os.dup2` of an appended file onto descriptor 1 | 4/4 | 0/3 | 4/4 | Those bytes were not counted as the run's own. |

Two wrong guesses. Mixing the output as soon as a library starts a thread left the main thread's lines uncompared until its next call,
and trio's race test caught that. It now mixes when such a thread first writes. And hooks in Python were expected to tear more lines of
threads' `print`: none of 19,200 was torn, where plain Python 3.11 tore 80.

A fault campaign found that a settled step excused its thread's later output on every resume, so standard error was repeated.
The trail now says that a settlement's first try has been forgiven.

Still open: text that is in a file's buffer as the first thread starts, and a `write` method from before then, are in no account.
Flushing at that moment would move the points at which a file is written, which the first journal found to repeat bytes.
