# An archive that is never closed loses its end after a resume

- **Found by:** A model that tried to break the fixes
- **How it showed:** A global `ZipFile`, `GzipFile` or `LZMAFile` was left unfinished, with exit code 0. In a cluster run's folder that needed no crash, and nor did the failure of a destructor's read or SQLite insert.
- **Cause:** The hooks on a raw file held it by a weak reference, which the collector clears before it runs destructors.
- **Fix:** They hold it strongly. Its buffer still closes it at the same moment. A connection renews its weak reference when it is used.
- **Test:** `tests/script/test_files_twice.py`.
- **Cost:** A closed raw file waits for the collector.
