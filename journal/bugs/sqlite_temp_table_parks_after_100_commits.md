# A temporary table that was filled through `lower(?)` parked a harmless resume

- **Found by:** A model that attacked the fixes
- **How it showed:** After some hundred quick commits, the table's rows could not be proved.
- **Cause:** Our regression. Any function called for a digest, and the time for those had run out.
- **Fix:** SQLite's own pure functions need none, and tables of up to 1,000 rows always get one.
- **Test:** `tests/script/test_sqlite_redo.py`: many commits to a temporary table.
- **Cost:** None measured.
