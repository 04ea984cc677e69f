# A model call that named a file by URL started before the script's upload of it

- **Found by:** A model that tested the connectors
- **How it showed:** A script put a chart in a bucket and asked about it. Four of five answers were about the old chart.
- **Cause:** A model's answer was taken to depend on its request alone.
- **Fix:** A model call that names a file for its provider to fetch is a lookup, of its own URL and of that file's.
- **Test:** `tests/early/test_stale_lookups.py`: a model call that names a file. `tests/dialects/test_dialects.py`.
- **Cost:** Such calls wait for earlier side effects and waits, and equal ones go in order.
