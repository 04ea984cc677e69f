# C code reads an older state beside a running command

- **Found by:** The model that wrote checkpoints, by reading
- **How it showed:** After a move, C code does not find what a running command had written and announced.
- **Cause:** Once checkpoints have used their share of the run's time, a wait takes none.
- **Fix:** None yet.
- **Test:** `tests/programs/test_moved_programs.py`: after many costly looks, expected to fail.
- **Cost:** None.
