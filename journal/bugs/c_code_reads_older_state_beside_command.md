# C code reads an older state beside a running command

- **Found by:** The model that wrote checkpoints, by reading
- **How it showed:** After a move, C code does not find what a running command had written and announced.
- **Cause:** Once checkpoints have used their share of the run's time, a wait takes none.
- **Fix:** A checkpoint notes whether looks were left out before it. Replay parks if C code has meanwhile read a path that such a checkpoint changes. A look at every read of a command's output would need no park, but would list the folder for each line.
- **Test:** `tests/programs/test_moved_programs.py`
- **Cost:** None.
