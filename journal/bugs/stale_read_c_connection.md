# A read overtook a write by libcurl

- **Found by:** The project's own documents admitted it, and a model wrote its script.
- **How it showed:** It gave the old value.
- **Cause:** A connection that is closed again leaves no trace.
- **Fix:** Once the script's own code takes a function from `ctypes`, its lookups run in order. A package's C code is
  still unseen.
- **Test:** `tests/early/test_stale_lookups.py`.
- **Cost:** Such scripts overlap only their model calls.
