# `make` repeated a recipe after a move

- **Found by:** A model that tested moves and resumes
- **How it showed:** A report was published twice.
- **Cause:** A rebuilt database had the time of the replay, and its target the old time.
- **Fix:** [Checkpoints](../folder-checkpoints.md) keep the times of files that are left to replay.
- **Test:** `tests/programs/test_moved_programs.py`: a target is newer than its database.
- **Cost:** Not measured.
