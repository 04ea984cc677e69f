# A SQLite transaction was run again on another program's changes

- **Found by:** A model that tested the connectors
- **How it showed:** A reader in WAL mode saw a command's later commit. An open copy or update took in, or overwrote, rows that had changed since the crash. A blob, or rows that were not saved, came back changed.
- **Cause:** Only the script's own commits were counted.
- **Fix:** The files' state is followed for transactions and unsaved reads too: see [the rule](../statements-made-again.md).
- **Test:** `tests/script/test_sqlite_redo.py`.
- **Cost:** A note for each commit. Such a resume parks, and `settle --not-done` goes on.
