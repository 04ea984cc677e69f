# On a cluster, a signal's handler that logged could kill the script

- **Found by:** A model that attacked the fixes
- **How it showed:** With no fault, the handler's write failed with `reentrant call`.
- **Cause:** A regression of equal_line_on_a_cluster.md. The first append after a call waits for the store while it
  holds the buffer's lock.
- **Fix:** A cluster script with a handler of its own has no quiet files, so its lines are matched by text as before.
  Waiting outside the lock would take stand-ins on the file object, which keep it alive.
- **Test:** `tests/script/test_files_proof.py`:
  test_a_cluster_run_with_a_signal_handler_does_not_wait_for_the_store_inside_a_write.
- **Cost:** None measured.
