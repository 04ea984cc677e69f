# Waiting for the cluster used up a time limit

- **Found by:** A model that checked a record of clients' requests; a model that tested the cluster
- **How it showed:** A script of 4 s with a limit of 12 s exited with 124.
- **Cause:** Only waits for quota stopped the clock.
- **Fix:** The clock runs only while the gateway keeps saying that it is serving the run. See [our
  faults](../our-faults.md).
- **Test:** `tests/runner/test_output.py`: test_time_counts_against_a_limit_only_while_the_gateway_is_serving.
- **Cost:** Four messages a second for each run with a limit. A fault can still cost it about 1.5 s.
