# An unclosed gzip file was cut short at exit

- **Found by:** A model that read what the docs admit
- **How it showed:** With an adapter registered in `sqlite3`, the file had no end, and the exit code was 0.
- **Cause:** The runtime's hooks keep standard modules alive, and through their registries the script's globals.
- **Fix:** After Python's last collection, the standard library's files in the surviving globals are finished, wrappers first. To run every destructor there was tried and undone: a tester showed one that POSTs and deletes, which Python skips because a fork handler holds the globals. Of twelve kinds of holder, only `sqlite3`'s adapters and converters made a `__del__` differ from Python's. One more collection is now made with those hidden, and a callback puts them back before any finalizer runs.
- **Test:** `tests/script/test_destructors.py`: files are finished, and a destructor runs just where Python runs it.
- **Cost:** A walk of the script's data at exit, if its globals survive.
