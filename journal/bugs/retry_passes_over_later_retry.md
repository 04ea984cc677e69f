# A retry passed over a later one, and repeated its side effects

- **Found by:** A model that tested the operator's tools
- **How it showed:** A run had exited with 0, its first retry failed and its second paid. With the first deleted, the same `retry` command paid again.
- **Cause:** `retry` took the first free id. A run that exited with 0 has no note that it was retried.
- **Fix:** It goes on from the next run of the line that is there, past up to eight deleted ones in a row, as a settlement's warnings do.
- **Test:** `tests/client/test_retry_lines.py`.
- **Cost:** Nine more lookups for each new retry. If every retry of a successful run has been deleted, the next one still starts afresh, as a new run under a deleted id does.
