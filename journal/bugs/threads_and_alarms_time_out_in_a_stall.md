# A thread's timed wait, or an alarm, ran out while the gateway was paused

- **Found by:** A model that wrote scripts for the known issues
- **How it showed:** `future.result(15)` raised though the server had answered, so a retry would pay twice.
- **Cause:** Only an event loop's timeouts asked the gateway before going off.
- **Fix:** Conditions, joins, locks and one-shot alarms ask too. See [our-faults.md](../our-faults.md).
- **Test:** `tests/faults/test_late_nodes.py`: test_a_scripts_own_timeout_does_not_run_out_while_the_cluster_holds_the_answer.
- **Cost:** A timeout during a call goes off a round trip later, at most twice a second. After a stall it starts again.
