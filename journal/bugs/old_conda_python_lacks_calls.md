# Commands fail on older builds of Python by conda

- **Found by:** The tests, run on conda-forge's 3.12.1
- **How it showed:** To run or settle a command could end in an `AttributeError`.
- **Cause:** That build lacks `time.CLOCK_BOOTTIME` and `resource.prlimit`.
- **Fix:** Both are mended, the second by reading `/proc`. Every name that the source takes from the system's modules was then looked up in conda's 3.12.1 and 3.13.0. Five missing numbers are in `process/flags.py`. A team's network and the cancelling of its workers also lacked `memfd_create` and `pidfd_send_signal`, and use the C library's.
- **Test:** `tests/script/test_destructors.py`, which CI runs on that build.
- **Cost:** None measured.
