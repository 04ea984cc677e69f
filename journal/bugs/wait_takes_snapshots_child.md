# A thread in `os.wait()` was handed the snapshot's process

- **Found by:** A model that compared ordinary scripts with plain Python.
- **How it showed:** It got a process id that the script had never started.
- **Cause:** The first fork is the script's child for a moment.
- **Fix:** The stand-in waits again if it has reaped that one. The first fix missed the shell that starts a relay's heir, and its
  test failed at times for that.
- **Test:** `tests/early/test_unnoticed_forks.py`.
- **Cost:** None measured.
