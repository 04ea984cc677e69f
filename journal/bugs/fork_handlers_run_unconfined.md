# A snapshot ran the script's fork handlers

- **Found by:** A model that tested the shadow.
- **How it showed:** A worker's log was made and announced, though the script forked nothing.
- **Cause:** A snapshot was a plain `os.fork`.
- **Fix:** `core/forks.py` skips all but Python's and the runtime's handlers.
- **Test:** `tests/early/test_unnoticed_forks.py`.
- **Cost:** None measured by itself.
