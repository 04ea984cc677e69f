# A snapshot was stuck on a lock, and never ended

- **Found by:** A model that tested LangGraph saw the process. Another reproduced it with a thread that imports.
- **How it showed:** A fork of the script outlived its run for good, asleep on a futex. No call started early once it was stuck.
- **Cause:** A snapshot imports the libraries that passes have needed. If another thread of the script was importing one of them at the
  fork, its lock was never freed. A snapshot ends only when it reads the end of its socket.
- **Fix:** It imports nothing in advance while another thread's import is unfinished. Against any other lock, the kernel ends a fork whose
  start, or whose imports, take 60 s. A socket that signals its own end would be quicker, but would not free a run that still waits for the fork.
- **Test:** `tests/shadow/test_fork.py`.
- **Cost:** Each pass of such a snapshot makes its own imports.
