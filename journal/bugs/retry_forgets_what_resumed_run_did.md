# A retry repeated what its run had done after an earlier retry

- **Found by:** A model that tested the operator's tools
- **How it showed:** A run was retried, and then resumed and settled. It paid and raised, and `retry` with mended code paid again.
- **Cause:** `retry` passed on to the run's latest retry, which has only what the run had done when that was made.
- **Fix:** `record/lineage.py` refuses a retry while an earlier run of the line has gone on, which its settled warning shows. Deleting that run or its retries gets past it. Merging the two records was not tried: they have no common order.
- **Test:** `tests/client/test_crossing_commands.py`.
- **Cost:** A retry of a retry reads the trails of the runs before it.
