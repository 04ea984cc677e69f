# A SQLite row was doubled beside commands

- **Found by:** A model that tested moves and resumes
- **How it showed:** A row was there twice after a move, if a command had ended between its insert and its commit.
- **Cause:** The commit passed for the command's work, and replay also made the insert.
- **Fix:** [Checkpoints](../folder-checkpoints.md) count commits as the script's operations.
- **Test:** `tests/programs/test_moved_programs.py`: a command ends within a transaction.
- **Cost:** Not measured.
