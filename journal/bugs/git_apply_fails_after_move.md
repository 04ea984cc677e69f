# `git apply --3way` failed after a move

- **Found by:** A model that tested moves and resumes
- **How it showed:** It said that every file did not match the index.
- **Cause:** The index had the old inodes and change times.
- **Fix:** Each index is refreshed before the first new command.
- **Test:** `tests/programs/test_moved_programs.py`: git compares inodes.
- **Cost:** Not measured.
