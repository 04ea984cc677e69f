# Lines were appended twice beside a command

- **Found by:** A model that tested moves and resumes
- **How it showed:** After a move, each line that the script had added during a `Popen` was there twice.
- **Cause:** Replay put the command's last state in place at its start, and then appended again.
- **Fix:** [Checkpoints](../folder-checkpoints.md) are applied where they were taken, and leave out the script's own work.
- **Test:** `tests/programs/test_moved_programs.py`: lines are appended beside a command.
- **Cost:** Not measured.
