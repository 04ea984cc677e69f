# A wait that was already over ordered nothing

- **Found by:** The project's own documents admitted it, and a model wrote its script.
- **How it showed:** The script got a lookup from before a job had ended.
- **Cause:** Waits were inferred from time blocked.
- **Fix:** The script's calls of waiting functions, and file locks, count by their happening
  (`script/ordering/blocking.py`).
- **Test:** `tests/early/test_stale_lookups.py`.
- **Cost:** None measured by itself.
