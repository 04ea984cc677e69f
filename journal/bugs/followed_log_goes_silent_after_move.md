# A followed log went silent after a move

- **Found by:** A model that tested moves and resumes
- **How it showed:** The script saw no more lines of a log that it had open.
- **Cause:** The reader went back to the real file only if that had the recorded inode.
- **Fix:** A rebuilt file is known by its path, and checkpoints follow its renames.
- **Test:** `tests/programs/test_moved_programs.py`: a log is followed.
- **Cost:** Not measured.
