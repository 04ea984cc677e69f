# `settle --done` after a restore acted as `--not-done`

- **Found by:** A model that tested the operator's tools.
- **How it showed:** A payment that the operator had called done was made again.
- **Cause:** Any settlement of a `lost-record` park let the run go on, and its answer was thrown away.
- **Fix:** The gateway refuses `--done` for that park, which names no call, and gives the choices.
- **Test:** `tests/cluster/test_restore_mistakes.py`.
- **Cost:** None.
