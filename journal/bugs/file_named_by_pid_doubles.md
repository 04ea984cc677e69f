# A file named after the process was doubled

- **Found by:** A model that tested moves and resumes
- **How it showed:** After a move, the folder had it under both ids.
- **Cause:** A file that had changed just before a command was saved as that command's.
- **Fix:** Stamps around each operation prove that the file is the script's, so it is not saved.
- **Test:** `tests/programs/test_moved_programs.py`: a file is named after the process.
- **Cost:** Not measured.
