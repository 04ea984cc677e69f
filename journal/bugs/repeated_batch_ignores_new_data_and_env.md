# A repeated batch with other data or variables gave the old rows' output

- **Found by:** A model that tested the cluster's commands
- **How it showed:** After an edit to a prompt file, the same command printed the old answers and exited with 0.
- **Cause:** Only single runs were checked.
- **Fix:** Batches get the same check, in which their rows count as arguments.
- **Test:** `tests/client/test_resubmits.py`.
- **Cost:** A repeat from a changed folder reads up to 100,000 rows.
