# Work in a fork went by other settings than the script's

- **Found by:** A model that tested the shadow.
- **How it showed:** A timeout, a `RecursionError` and a warning never came.
- **Cause:** Forks have a higher recursion limit and older settings.
- **Fix:** The key covers the socket timeout. Work that warns or goes 800 calls deep is left to the script, which takes
  a value only where it has that much room.
- **Test:** `tests/early/test_same_work.py`.
- **Cost:** None measured by itself.
