# A command that touched a foreground runner's terminal stopped its script for good

- **Found by:** A model that attacked the cluster's fixes
- **How it showed:** After `bash -i` or `stty`, the run stayed `running`, and the script's own timeout never fired.
- **Cause:** A regression. [The script's own group](script_signals_its_group.md) was in the background of the runner's terminal, so it got SIGTTOU.
- **Fix:** A keeper gives up the terminal before it forks. A session would have done that too, but has [its own share of the CPU](../passes.md#idle-priority-was-not-idle).
- **Test:** `tests/runner/test_node.py`: test_a_command_that_sets_the_terminal_does_not_stop_its_script.
- **Cost:** Scripts cannot open `/dev/tty` on a runner in the foreground either.
