# A gateway that was cut off from the store sent a read for a run that had moved

- **Found by:** A model that checked a record of clients' requests
- **How it showed:** The server got a prompt again after the script had consumed another gateway's answer to it.
- **Cause:** Calls go on through a stall of the store, and to the gateway a cut looks the same.
- **Fix:** While its beats go unanswered, a gateway asks the script's runner before it writes a read. A runner answers only the gateway
  that has the script. A new connection that its server has closed during such a wait is opened again.
- **Test:** `tests/protocol/test_gateways.py`: test_a_gateway_that_is_cut_off_sends_no_request_for_a_script_that_has_left_it.
- **Cost:** A round trip to the runner for each read during a stall of the store. It does not help if the runner is cut off together with
  the gateway, or if the request was already written and the network delivers it late.
