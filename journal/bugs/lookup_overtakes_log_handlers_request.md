# A lookup overtook a log handler's request

- **Found by:** A model that tested the connectors
- **How it showed:** Marked GETs gave 0 six times, for 1 to 6.
- **Cause:** The connections of `logging.handlers` were overlooked.
- **Fix:** Each counts as a write.
- **Test:** `tests/early/test_stale_lookups.py`: a log's request.
- **Cost:** Lookups wait for such a log line.
