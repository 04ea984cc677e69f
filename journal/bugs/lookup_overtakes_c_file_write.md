# A local server was asked about a file before C code had written it

- **Found by:** A model that compared ordinary scripts with plain Python.
- **How it showed:** lxml wrote a file, and a lookup that named it found none.
- **Cause:** Only files that Python had changed were looked for in a request.
- **Fix:** The paths in a loopback request are checked for changes since the run began.
- **Test:** `tests/early/test_stale_lookups.py`.
- **Cost:** Up to 16 `stat` calls for each loopback lookup.
