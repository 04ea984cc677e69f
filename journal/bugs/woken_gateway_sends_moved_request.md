# A paused gateway sent a request for a run that had moved

- **Found by:** A model that wrote scripts for the known issues
- **How it showed:** The server got the request from both gateways.
- **Cause:** A call that was still connecting counted as sent, so it was left to finish.
- **Fix:** Just before it writes a read, the gateway checks that it has not lost the run since the call began.
- **Test:** `tests/faults/test_late_nodes.py`: test_a_gateway_that_wakes_after_a_takeover_sends_no_request_that_it_was_connecting_for.
- **Cost:** None.
