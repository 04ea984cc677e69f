# Parquet rows were doubled beside a command

- **Found by:** A model that tested moves and resumes
- **How it showed:** Rows that pandas had added during a `Popen` were there twice after a move.
- **Cause:** On replay, C code read the file as it was at the command's end.
- **Fix:** [Checkpoints](../folder-checkpoints.md) are never applied before their point.
- **Test:** `tests/programs/test_moved_programs.py`: C code extends a file beside a command.
- **Cost:** Not measured.
