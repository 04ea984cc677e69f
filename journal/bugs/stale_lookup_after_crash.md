# A resume used a lookup from before a job had ended

- **Found by:** The project's own documents admitted it, and a model wrote its script.
- **How it showed:** It printed "not ready".
- **Cause:** The job ended during the downtime, so the wait took no time.
- **Fix:** As in [stale_lookup_wait_over.md](stale_lookup_wait_over.md).
- **Test:** `tests/early/test_stale_lookups.py`.
- **Cost:** None measured by itself.
