# A paused gateway invented a timeout

- **Found by:** A model that checked a record of clients' requests; a model that tested the cluster
- **How it showed:** The server had answered in time, and the script's retry paid again.
- **Cause:** Timers ran before the socket was read.
- **Fix:** A timeout needs a beat after its deadline and a turn of the loop. A deposed gateway saves no failure of a side
  effect. See [our faults](../our-faults.md).
- **Test:** `tests/protocol/test_late.py`: test_a_paused_gateway_reads_the_answer_before_it_declares_a_timeout,
  test_a_deposed_gateways_broken_connection_is_no_outcome.
- **Cost:** A timeout comes one beat later, and up to 120 s plus its own length later after an outage of the store.
