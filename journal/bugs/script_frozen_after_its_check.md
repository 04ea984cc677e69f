# A script that was paused between its lease check and a write wrote on waking

- **Found by:** A model that wrote scripts for the known issues
- **How it showed:** The shared file had the line twice.
- **Cause:** No check can be made at the same instant as the write.
- **Fix:** The next attempt first kills the run's earlier scripts that are stopped on its machine. Across machines it stays open: see [late-writes.md](../late-writes.md).
- **Test:** `tests/faults/test_late_nodes.py`: test_a_script_that_was_paused_between_its_check_and_its_write_writes_nothing.
- **Cost:** If such a script was sending a side effect on its own connection, the run parks, where it used to go on when the runner woke.
