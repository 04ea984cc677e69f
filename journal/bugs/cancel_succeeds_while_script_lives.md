# `cancel` reported success though the script was alive

- **Found by:** A model that wrote scripts for the known issues
- **How it showed:** With the runner paused, `cancel` exited with 0 after 5 s.
- **Cause:** The wait for the script's end gave up in silence.
- **Fix:** It waits up to 60 s for a runner that is connected, and 5 s for one that is not. Then it fails, and names the runner.
- **Test:** `tests/faults/test_late_nodes.py`: test_cancel_succeeds_only_once_the_script_has_ended.
- **Cost:** Cancelling a run whose machine is gone for good exits with 2, though the run is cancelled.
