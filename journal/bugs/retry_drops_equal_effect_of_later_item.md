# A retry dropped a later item's equal side effect

- **Found by:** A model that tested local runs, batches and retries
- **How it showed:** The third item got the first item's answer to `POST /invoices/next`, and nothing was sent.
- **Cause:** Only a call ended the two runs' agreement, though a look at a file had changed the course.
- **Fix:** A retry that has seen the earlier run's files inherits no lookup or side effect, so this parks.
- **Test:** `tests/reproductions/local/retry_drops_equal_effect_of_later_item.py`.
- **Cost:** A retry that reads such a file, but skips nothing, now parks at side effects that it used to replay.
