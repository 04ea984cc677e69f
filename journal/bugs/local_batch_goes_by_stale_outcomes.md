# A local batch went by stale outcomes

- **Found by:** A model that tested batches and projects
- **How it showed:** It counted a deleted row as a success, and missed a row's retry.
- **Cause:** Outcomes were written once, and only a batch's retry replaced a row's run.
- **Fix:** The status looks at the runs, and every retry takes its row.
- **Test:** `tests/client/test_batches.py`: test_a_row_counts_as_its_run_now_stands.
- **Cost:** One look at a folder for each row of a stopped batch.
