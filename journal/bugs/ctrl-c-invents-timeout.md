# After Ctrl-C, a resume gave a task a timeout that never happened

- **Found by:** A model that tested the core
- **How it showed:** A call with under 2 s to spare timed out on the resume, and the script's retry sent a side effect
  twice. It took 18 of 36 random stops.
- **Cause:** A request that Ctrl-C had cancelled was held for 2 s, or until trio's deadline, in case the script gave up
  again. The script's own timeout ran meanwhile.
- **Fix:** Where a task gave up after a signal, replay holds it for 0.1 s, and for as long as a recorded timer has yet
  to run out. That goes for requests, other clients' calls, slots and turns.
- **Test:** `tests/transport/test_giving_up.py`:
  test_a_request_that_ctrl_c_cancelled_is_not_held_until_the_scripts_timeout.
- **Cost:** A real timeout of trio's that comes after a signal is not waited for, so such a resume can park.
