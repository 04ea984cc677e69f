# A command outlived its runner's killed group, and took effect twice

- **Found by:** A model that tested the operator's tools
- **How it showed:** A runner in the foreground got SIGKILL by its process group. A command under `timeout` lived on, `settle --not-done` was
  accepted, and the ledger ended with two payments.
- **Cause:** The script's keeper was in the runner's group, so it died before it could kill what had left that group.
- **Fix:** Each keeper leads a group of its own. It sees the runner go, and kills all its descendants.
- **Test:** `tests/runner/test_node.py`: test_no_process_outlives_its_attempt, with "group killed".
- **Cost:** Ctrl-C on a runner in the foreground now waits for its scripts, as SIGTERM does. A second one ends it at once.
