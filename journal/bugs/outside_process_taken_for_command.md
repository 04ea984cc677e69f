# A runner in a container took other programs' changes for a command's

- **Found by:** A fault test, twice
- **How it showed:** After a power cut, a run parked over a folder that the test itself had copied.
- **Cause:** The kernel reports every process outside the runner's pid namespace as 0. Once one of those had touched the runner's mounts, all of them counted as the run's.
- **Fix:** Process 0 is never the run's, since no command can leave that namespace.
- **Test:** `tests/runner/test_changes_of_others.py`.
- **Cost:** None.
