# A local retry or cancel forgot a command that had outlived its script

- **Found by:** A model that tested the operator's tools
- **How it showed:** `settle --not-done` of the retry deployed a second time while the first command still ran. `cancel` exited with 0 and left it running.
- **Cause:** `settle` looked only for processes younger than the retry's own step, and `cancel` only below a live script.
- **Fix:** A retry's settlement counts every process with the line's mark. `cancel` kills those of commands that have no recorded exit, unless the run has a retry, whose processes have the same mark.
- **Test:** `tests/client/test_crossing_commands.py`.
- **Cost:** A server that the earlier run left makes such a settlement need `--force`.
