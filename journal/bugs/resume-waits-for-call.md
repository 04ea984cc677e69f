# A run waited for its call to end before it started again

- **Found by:** A test that failed when its runners took over 3 s to come back
- **How it showed:** Runners had room, and the run stayed `running` with no script for as long as its call lasted.
- **Cause:** With no runner, its gateway had decided to queue it, and that waits for calls in flight.
- **Fix:** While it has such a call, the gateway goes on looking for a runner, for up to 120 s.
- **Test:** `tests/protocol/test_late.py`: test_a_run_with_a_call_in_flight_starts_again_as_soon_as_a_runner_has_room.
- **Cost:** None.
