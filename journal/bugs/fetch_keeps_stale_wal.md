# A stale `-wal` undid fetched commits

- **Found by:** A model that used the product as a newcomer.
- **How it showed:** The run's rows were gone.
- **Cause:** Fetching deleted nothing.
- **Fix:** What is in a file's way goes if it is as shipped, and otherwise the fetch is refused.
- **Test:** `tests/client/test_fetching.py`.
- **Cost:** None.
