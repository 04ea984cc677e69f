# Another worker's claim was taken for the run's own

- **Found by:** A model that tested local runs, batches and retries
- **How it showed:** After a kill, two workers each had the same job, whether they claimed by rename, `mkdir` or `O_EXCL`.
- **Cause:** A change with an intent and no outcome counted as made if its path had changed at all.
- **Fix:** The resume parks if a renamed input is not at its target, or if a new path is younger than the attempt's end.
- **Test:** `tests/reproductions/local/claim_by_another_worker_taken_for_own.py`.
- **Cost:** A rival's `mkdir` or `O_EXCL` in the moment between the intent and the attempt's end still passes for the run's. To park for that would park every kill amid a `mkdir`.
