# A run in a spare folder loses what it writes to its old path

- **Found by:** A model that read the code
- **How it showed:** A path that a tool had returned led into the earlier attempt's folder, which is deleted.
- **Cause:** That path was taken for a shared one.
- **Fix:** The run parks before the script uses a path in another attempt's folder.
- **Test:** `tests/programs/test_moved_programs.py`, with a script that makes up such a path.
- **Cost:** None measured.
