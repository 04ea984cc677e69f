# A daemon thread acted after the record had ended

- **Found by:** A sweep of scripts with queues, stopped by Ctrl-C at random moments
- **How it showed:** A daemon writer's last lines were in the file twice after a resume, in 2 of 10 tries. A side effect could go twice too.
- **Cause:** The record ends in the last exit handler, and Python stops daemon threads only after that. In between, which on a
  terminal is up to half a second, they ran on as under plain Python, unrecorded.
- **Fix:** Before the record ends, each other thread gets a profile hook that stops it at its next call outside the runtime
  (`threads/stragglers.py`). Checks at the runtime's own entry points would have missed a write to an open file or connection. An
  asynchronous exception would have run the thread's `finally` clauses, and could strike while it held a lock of the runtime's.
- **Test:** `tests/script/test_ctrl_c.py`: a daemon thread does nothing once the record has ended.
- **Cost:** On Python 3.11, a script's first thread imports `ctypes`.
