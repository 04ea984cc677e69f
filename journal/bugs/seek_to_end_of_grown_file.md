# A seek to the end of a grown file goes to its old end

- **Found by:** A model that tested the core
- **How it showed:** A script skipped what a command had added to a log. Its resume read those lines, and sent them.
- **Cause:** Only reads were noted, and replay sought in the version from the open.
- **Fix:** Once the file has changed, `script/files/uses.py` notes the offset that such a seek gives.
- **Test:** `tests/script/test_open_files_that_change.py`.
- **Cost:** An `fstat` for each such seek.
