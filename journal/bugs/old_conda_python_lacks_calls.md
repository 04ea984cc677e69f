# Commands fail on older builds of Python by conda

- **Found by:** The tests, run on conda-forge's 3.12.1
- **How it showed:** To run or settle a command could end in an `AttributeError`.
- **Cause:** That build lacks `time.CLOCK_BOOTTIME` and `resource.prlimit`.
- **Fix:** Both are mended, the second by reading `/proc`. **Still open:** it also lacks `os.O_PATH`, `os.O_TMPFILE` and two names of `fcntl`.
- **Test:** `tests/script/test_destructors.py`, which CI runs on that build.
- **Cost:** None measured.
