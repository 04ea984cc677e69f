# Replay gave bytes for a converter's arrays

- **Found by:** A model that fixed the database clients
- **How it showed:** A row that held an `array` had its raw bytes after a resume.
- **Cause:** `marshal` saves any buffer as bytes, and raises nothing.
- **Fix:** Rows are pickled if the connection has converters or a `text_factory` of its own.
- **Test:** `tests/script/test_sqlite_redo.py`.
- **Cost:** None measured.
