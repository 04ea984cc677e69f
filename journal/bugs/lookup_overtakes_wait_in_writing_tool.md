# A wait in a tool with `writes` was forgotten

- **Found by:** A model that tested the quota.
- **How it showed:** The next lookup said "pending".
- **Cause:** Only bare side effects were measured.
- **Fix:** Every tool's own time is, but for a closed one's or a model's.
- **Test:** `tests/early/test_stale_lookups.py`.
- **Cost:** A slow command in such a tool now holds back later lookups.
