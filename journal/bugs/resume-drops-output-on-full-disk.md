# `resume --wait` dropped output while the state disk was full

- **Found by:** A model that tested the operator's tools.
- **How it showed:** It exited with 0, and without the rows that were printed in those seconds.
- **Cause:** The process that copies the output passed over a failed write, and left half a frame.
- **Fix:** It writes the same place again for up to 20 s, while the output waits. After that it leaves a mark, and whoever follows the run gets an error.
- **Test:** `tests/script/test_operators_steps.py`.
- **Cost:** A resumed script that prints can wait 20 s for a full disk.
