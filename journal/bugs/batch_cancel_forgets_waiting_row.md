# `cancel --batch` forgot a row that waited again

- **Found by:** A model that tested the operator's tools
- **How it showed:** It exited with 0 after a resume, while that row's script lived on a paused runner, and then paid.
- **Cause:** It asked only about cancelled rows, and a resume makes those wait.
- **Fix:** `cancel` and `delete` ask about the same rows: all that have a run and are neither active nor finished.
- **Test:** `tests/client/test_unheard_scripts.py`.
- **Cost:** None.
