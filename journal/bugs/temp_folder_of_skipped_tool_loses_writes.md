# Writes to a skipped tool's temporary folder were lost

- **Found by:** A model that tested moves and resumes
- **How it showed:** After a move, the folder was as the tool had left it.
- **Cause:** Replay never saw the `mkdtemp`, and took the folder for a shared one.
- **Fix:** [Checkpoints](../folder-checkpoints.md) name their temporary paths.
- **Test:** `tests/programs/test_moved_programs.py`: a skipped tool makes a temporary folder.
- **Cost:** Not measured.
