# Over 1 GiB of results was never saved

- **Found by:** A model that tested the cluster
- **How it showed:** PostgreSQL hung up on the message, and the gateway tried for ever.
- **Cause:** One run's rows always went in one write, and every error counted as passing.
- **Fix:** Writes are split at 16 MiB, in order. A write that can never succeed fails only its run.
- **Test:** `tests/protocol/test_late.py`: test_one_runs_large_results_are_saved_in_several_writes_in_order,
  test_a_write_that_the_store_refuses_holds_up_no_other_run.
- **Cost:** None.
