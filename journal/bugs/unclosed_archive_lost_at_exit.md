# An unclosed gzip file was cut short at exit (open for `__del__`)

- **Found by:** A model that read what the docs admit
- **How it showed:** With an adapter registered in `sqlite3`, the file had no end, and the exit code was 0.
- **Cause:** The runtime's hooks keep standard modules alive, and through their registries the script's globals.
- **Fix:** After Python's last collection, the standard library's files in the surviving globals are finished, wrappers first. To run every destructor there was tried and undone: a tester showed one that POSTs and deletes, which Python skips because a fork handler holds the globals. So a user's `__del__` is still skipped in this case.
- **Test:** `tests/script/test_destructors.py`: files are finished, and one case marked as expected to fail.
- **Cost:** A walk of the script's data at exit, if its globals survive.
