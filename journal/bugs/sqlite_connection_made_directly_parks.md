# `sqlite3.Connection(path)` parked every resume

- **Found by:** A model that tested the connectors
- **How it showed:** The fence stopped its first write, and settling repeated the committed ones.
- **Cause:** Only `sqlite3.connect` began to note a connection.
- **Fix:** The class's own `__init__` does.
- **Test:** `tests/script/test_sqlite_redo.py`.
- **Cost:** None measured.
