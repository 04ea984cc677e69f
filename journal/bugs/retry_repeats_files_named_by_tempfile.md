# A retry repeated files that tempfile had named

- **Found by:** A model that tested local runs, batches and retries
- **How it showed:** An outbox got each message twice.
- **Cause:** The retry drew the same name, found it taken, and `tempfile` tried the next.
- **Fix:** That parks, once for each folder other than the temporary one.
- **Test:** `tests/reproductions/local/retry_repeats_files_named_by_tempfile.py`.
- **Cost:** None measured.
