# A `threading.Timer` went off through a stall or a move

- **Found by:** A model that tested the cluster
- **How it showed:** It went off for a call that was still waiting for a slot at a new gateway.
- **Cause:** A timer asked about no stall if its maker had made any side effect, or was only sleeping, since it might be a command's watchdog. It also counted a call's wait only from when the new gateway had heard of it.
- **Fix:** It is held through a stall whenever no command is running. Otherwise a wait for a slot counts from when the script asked. One that runs out amid a stall, while a side effect has no answer, still goes off and parks the run.
  **Still open** beside a running command, unless its maker waits only for reads. To hold it there [lets a command outlive its watchdog](watchdog_timer_is_held.md), and nothing shows which of the two it is timing.
- **Test:** `tests/script/test_stalls.py`: test_a_timers_thread_is_owed_a_stall_that_has_held_up_its_makers_calls, whose last case is expected to fail, and test_a_timer_leaves_out_a_stall_and_then_a_wait_for_a_slot.
- **Cost:** A timer beside a call waits for the gateway's answer before it goes off.
