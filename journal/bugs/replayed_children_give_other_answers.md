# Waits for replayed commands give other answers

- **Found by:** A model that tested the core
- **How it showed:** After a resume, `os.waitpid(0, 0)` and `os.waitpid(-1, os.WNOHANG)` gave the children in the order of their starts. `os.wait4` gave a shell's memory and time.
  A command that had died of a signal which the script blocks, or of a real-time one that it ignores, had the exit code 2.
- **Cause:** Only a blocking wait for -1 was recorded, and no usage. The shell that stands in for a command inherited the script's mask, and had only the first 31 signals reset.
- **Fix:** Every wait of the script's for any child is recorded, and so is the usage. The shell starts with every signal at its default, and none blocked.
- **Test:** `tests/script/test_replayed_children.py`
- **Cost:** One note for each such wait.
- **Still open:** `RUSAGE_CHILDREN`, `SIGCHLD`, stopped children, and how much output had come by a given moment. No fix was tried.
