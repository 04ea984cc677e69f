# `--quota model=16,600` gave 600 slots

- **Found by:** A model that tested the quota.
- **How it showed:** No error was shown.
- **Cause:** The later number won.
- **Fix:** A unit that comes twice is refused.
- **Test:** `tests/queueing/test_local_limit.py`.
- **Cost:** None.
