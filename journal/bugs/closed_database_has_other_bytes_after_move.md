# Closed database has other bytes after move

- **Found by:** A model that tested these fixes, before any release
- **How it showed:** Not a regression. After a move, a closed SQLite file in the run's folder has other bytes, so a checksum fails, silently. The script makes a database and closes it; a command adds rows and notes its sha256; the runner is killed;
- **Cause:** Saver.databases keeps every path that the script ever connected to. So the file is saved as an image without
- **Fix:** None yet. There was no time for an attempt.
- **Test:** `tests/reproductions/moves/closed_database_has_other_bytes_after_move.py`, expected to fail.
- **Cost:** None measured.
