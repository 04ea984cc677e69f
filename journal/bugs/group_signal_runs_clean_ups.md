# Ctrl-C on a foreground runner ran its scripts' clean-ups, and parked their runs for good

- **Found by:** A model that tested the cluster
- **How it showed:** In 4 or 5 runs of 16, a `finally` clause printed or wrote before the script was killed. The resume did not, and
  parked with nothing to settle. SIGTERM to the runner's process group did the same to scripts with a handler.
- **Cause:** Scripts were in their runner's process group, so they got the signal too, and raced with their keepers' SIGKILL.
- **Fix:** On a cluster, a handler of SIGINT, SIGTERM or SIGHUP runs only once the keeper has found that it had no such signal itself.
  The same goes for the end of a command or of its output, which another thread may take for a result. The first version left out the output
  and commands that exit with 0, and a model that attacked it got a cut result in 7 runs of 72. Scripts have since got
  [groups of their own](script_signals_its_group.md), but a service manager or a shutdown may still signal every process.
- **Test:** `tests/runner/test_node.py`: test_a_script_does_not_act_on_a_signal_to_the_whole_group.
- **Cost:** Two rounds of the keeper's loop, about a millisecond, before such a handler and at the end of each command and of each of its pipes.
