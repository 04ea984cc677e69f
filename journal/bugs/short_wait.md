# Waits under 50 ms were not seen

- **Found by:** The project's own documents admitted it, and a model wrote its script.
- **How it showed:** Fifteen samples were taken together.
- **Cause:** Waits were inferred from their length.
- **Fix:** As in [stale_lookup_wait_over.md](stale_lookup_wait_over.md).
- **Test:** `tests/early/test_stale_lookups.py`.
- **Cost:** None measured by itself.
