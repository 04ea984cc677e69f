# A move loses a line that was appended in a tool's temporary folder

- **Found by:** A model that tested folder checkpoints
- **How it showed:** The run's runner was killed. The run moved and ended with status 0, without the line.
- **Cause:** A skipped tool's end was no point of the checkpoints. Replay learnt of the tool's temporary folder only at its next step, and until then took it for a shared place, whose changes it leaves out. C code read the run's folder without the tool's changes too.
- **Fix:** Each return and yield of a skipped tool is a point. So is the use of a temporary path that a checkpoint is yet to bring, which mends earlier records.
- **Test:** `tests/programs/test_moved_programs.py`, and the script of this name in `tests/reproductions`.
- **Cost:** One note for each such tool that has changed a file.
