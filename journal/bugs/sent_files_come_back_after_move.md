# Files that had been sent came back after a move

- **Found by:** A model that tested moves and resumes
- **How it showed:** A command uploaded and removed files that pyarrow had written. After a move, the next one uploaded them again.
- **Cause:** The folder was listed before a command only if Python had changed it, so the removal was not saved.
- **Fix:** [Checkpoints](../folder-checkpoints.md) list it before every command.
- **Test:** `tests/programs/test_moved_programs.py`: a command removes what C code wrote.
- **Cost:** Not measured.
