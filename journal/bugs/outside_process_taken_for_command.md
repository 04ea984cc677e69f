# A runner in a container took other programs' changes for a command's

- **Found by:** A model that read the code after a fault test had failed
- **How it showed:** In a test, once a process from outside had entered the runner's mounts, another's new folder was reported as a command's. A resume elsewhere would park over it.
- **Cause:** The kernel reports every process outside the runner's pid namespace as 0.
- **Fix:** Process 0 is never the run's, since no command can leave that namespace.
- **Test:** `tests/runner/test_changes_of_others.py`.
- **Cost:** None.
