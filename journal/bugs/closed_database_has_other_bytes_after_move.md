# Closed database has other bytes after move

- **Found by:** A model that tested these fixes, before any release
- **How it showed:** The script made a database and closed it, and a command added rows and noted its checksum. After a move that checksum failed.
- **Cause:** Any database that the script had connected to was saved without its counters, and put back through SQLite, which writes others.
- **Fix:** A closed database is saved and put back byte for byte. One that was saved while open is saved again once it is closed.
- **Test:** `tests/programs/test_moved_programs.py`, and the script of this name in `tests/reproductions`.
- **Cost:** One more read of such a database.
