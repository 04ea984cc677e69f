# A deadline by the clock passed during a stall, and the script's retry repeated a side effect

- **Found by:** A model that wrote scripts for the known issues
- **How it showed:** The gateways were paused while a POST was out. The script's own deadline passed, it tried again, and the server got both.
  A `threading.Timer` and trio's timeouts did the same.
- **Cause:** Only timers of known kinds are held through a stall.
- **Fix:** A side effect parks before it is sent if an equal one, or one of an equal call of its tool, has had no answer for a second or more, and the run was held up after
  that one began. A held timer that has run its whole length since explains the retry, which then goes. See [our faults](../our-faults.md).
- **Test:** `tests/faults/test_late_nodes.py`: test_a_retry_parks_if_a_stall_has_run_out_a_timer_that_is_not_held.
- **Cost:** A round trip to the gateway before such a request. A new park for a script that means to send equal requests that overlap, if a
  stall or a move comes before their first overlap. The deadline still passes, and a retry with other arguments, or after the first answer, is still sent.
