# An old script wrote in its successor's temporary folder

- **Found by:** A model that tested moves and resumes
- **How it showed:** A paused runner woke, and a line was sent twice.
- **Cause:** Attempts on one machine share those paths, and writes there check no lease.
- **Fix:** The new attempt ends the old one's processes first.
- **Test:** `tests/runner/test_node.py`: the same path on another runner.
- **Cost:** Not measured.
