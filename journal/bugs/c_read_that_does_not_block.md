# A read by C code that does not block is no wait (open)

- **Found by:** The model that mended reads of pipes
- **How it showed:** A lookup predates the word that C code takes from a pipe.
- **Cause:** Such a read raises no event, and the thread keeps its core.
- **Fix:** None. Hooks cover Python's reads, and the count of lost cores covers reads that block. See [unknown means stale](../unknown-means-stale.md).
- **Test:** `tests/early/test_native_code.py`, marked as expected to fail.
- **Cost:** None.
