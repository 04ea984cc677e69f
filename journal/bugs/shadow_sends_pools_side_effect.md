# The shadow sent a POST that a tool handed to a pool

- **Found by:** A model that tested the shadow.
- **How it showed:** It went up to four times.
- **Cause:** A pool's job ran under the tool in progress.
- **Fix:** Jobs and their callbacks run outside any tool.
- **Test:** `tests/early/test_handed_on.py`.
- **Cost:** None measured by itself.
