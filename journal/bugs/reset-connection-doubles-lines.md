# One broken connection had two scripts append at once

- **Found by:** A model that tested the cluster
- **How it showed:** Lines came twice.
- **Cause:** A hang-up counted as a death, so the takeover came within the old script's lease of 2 s.
- **Fix:** Unless the runner is known dead, it gets 2.5 s to call again, and then keeps its script.
- **Test:** `tests/runner/test_storm.py`: test_a_runner_that_hangs_up_is_waited_for_unless_it_is_known_dead.
- **Cost:** 2.5 s when a runner on another machine is killed.
