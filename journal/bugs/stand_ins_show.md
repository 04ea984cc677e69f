# The runtime's stand-ins show (open)

- **Found by:** A model that checked the known issues
- **How it showed:** `type(connection) is sqlite3.Connection` is false, as is the like for `os.DirEntry`. A child's output is a pipe, files are flushed at calls, and an async client survives its loop.
- **Cause:** Recording needs subclasses, a relay and flushes.
- **Fix:** None was tried in this round.
- **Test:** `tests/early/test_still_open.py`, marked as expected to fail.
- **Cost:** None.
