# A script that signalled its own process group stopped every runner

- **Found by:** A model that tested the operator's tools
- **How it showed:** A script ended its helpers with `os.killpg(0, SIGTERM)`. Its runner left, other runs' commands were cut short and parked,
  and the run went on to do the same to each other runner.
- **Cause:** Scripts shared their runner's process group, and a runner that is told to stop blames no run.
- **Fix:** Each script has a group of its own, named after a child that ends at once, since a leader's `os.setsid()` fails. The kernel kills that group when the script's keeper dies, so the script's children
  do not outlive that either. A hook on `os.killpg` would have missed a shell's `kill 0`.
- **Test:** `tests/runner/test_node.py`: test_a_signal_that_a_script_sends_to_its_group_reaches_only_its_own_processes.
- **Cost:** Stopping the group of a runner that was started by `cluster node` no longer stops its scripts, which then fare as if it were cut off.
  Under `cluster up` it still does. Each start of a script takes one more fork.
