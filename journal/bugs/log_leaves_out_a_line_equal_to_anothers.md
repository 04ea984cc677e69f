# A resume leaves out a line that equals another writer's

- **Found by:** A model that read the code
- **How it showed:** A line was missing from a shared log, and from any shared file if the kill came in the write itself.
- **Cause:** A log's appends were not counted. For other files the count came before the write, and so included one that was never made.
- **Fix:** Logs are counted too, and a local count has the file's size before the write. See [logs are appends](../logs-are-appends.md) for what is left.
- **Test:** `tests/script/test_files_limits.py` and `tests/script/test_last_moments.py`.
- **Cost:** An `fstat` for each append, and a `pwrite` too for a log's.
