# New runs got a library that had been replaced

- **Found by:** A model that tested the operator's tools.
- **How it showed:** After `pip install` on a live runner, new runs went on printing the old version.
- **Cause:** A warm interpreter was kept for as long as runs used it.
- **Fix:** The times of the runner's `site-packages` folders are part of what an interpreter is chosen by.
- **Test:** `tests/runner/test_warm.py`.
- **Cost:** A few `stat` calls for each run.
