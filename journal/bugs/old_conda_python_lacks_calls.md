# `settle` fails on older builds of Python by conda (open)

- **Found by:** The tests, run on conda-forge's 3.12.1
- **How it showed:** To settle a command ended in an `AttributeError`.
- **Cause:** That build lacks `time.CLOCK_BOOTTIME` and `resource.prlimit`. It also lacks `os.O_PATH`, `os.O_TMPFILE` and some names of `fcntl` that the runtime uses.
- **Fix:** Only the first is mended.
- **Test:** `tests/script/test_destructors.py`, marked as expected to fail on such a build.
- **Cost:** None.
