# A replaced database lost its log

- **Found by:** A model that tested moves and resumes
- **How it showed:** Rows in the `-wal` of a copy that a command had moved in were gone after a move.
- **Cause:** The log was left out though the database was not saved as an image.
- **Fix:** It is left out only beside an image.
- **Test:** `tests/programs/test_moved_programs.py`: a command replaces a database and its log.
- **Cost:** Not measured.
