# A retry sent the earlier run's log records again

- **Found by:** A model that tested retries
- **How it showed:** A plain retry replayed two refunds, and `HTTPHandler` sent their audit records again.
- **Cause:** A retry inherited no note of what the handlers had sent.
- **Fix:** It inherits each record's source and a digest of its text. While the runs agree, an equal record is left out. Any other from the same source parks the retry, until it is past the earlier run.
  To count alone, as a resume does, would lose the records of a retry that skips finished items.
- **Test:** `tests/client/test_retry_logs.py`.
- **Cost:** A retry parks once for each server if the records hold a time or an object, or if an earlier release sent them.
