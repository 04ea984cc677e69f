# A stall of the store ran out a script's own timeout

- **Found by:** A model that tested the core
- **How it showed:** During a failover, aiohttp's `total` timeout ended a POST that had been answered, and the script paid
  again.
- **Cause:** The answer was held until it was saved, while the timer ran in the script.
- **Fix:** With a side effect out, such a timer asks the gateway before it goes off. See [our faults](../our-faults.md).
- **Test:** `tests/faults/test_late_nodes.py`: test_a_scripts_own_timeout_does_not_run_out_while_the_cluster_holds_the_answer.
- **Cost:** Such a timeout comes one beat later, and after a fault begins again.
