# An unclosed gzip file was cut short at exit

- **Found by:** A model that read what the docs admit
- **How it showed:** With an adapter registered in `sqlite3`, the file had no end, and the exit code was 0.
- **Cause:** The runtime's hooks keep standard modules alive, and through their registries the script's globals.
- **Fix:** After Python's last collection, whatever the user's surviving globals hold is finalized, wrappers first. That includes some destructors that Python skips, as it does if a `logging` filter holds the globals. Python promises neither, and only to skip one loses data.
- **Test:** `tests/script/test_destructors.py`: though a standard module holds them.
- **Cost:** A walk of the script's data at exit, if its globals survive.
