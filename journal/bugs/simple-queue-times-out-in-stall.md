# `SimpleQueue.get` timed out in a stall

- **Found by:** A model that tested the cluster
- **How it showed:** Half a streamed answer was published, with exit code 0.
- **Cause:** It waits in C, and not on a `Condition`.
- **Fix:** The script's own `get` is drawn out like any other wait.
- **Test:** `tests/script/test_slot_waits.py`, `test_no_timer_of_the_scripts_counts_it`, through a wait for a slot.
- **Cost:** None.
