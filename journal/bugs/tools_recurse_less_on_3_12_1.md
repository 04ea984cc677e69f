# Tools recursed less deeply on Python 3.12.1

- **Found by:** The tests, run on Python 3.12
- **How it showed:** A tool that called itself 950 times raised `RecursionError`.
- **Cause:** A tool's call passed through a `partial`, which is C, and that version has a fixed, low limit on such frames.
- **Fix:** The function is called directly.
- **Test:** `tests/script/test_unrecorded.py`, which CI runs on that version.
- **Cost:** None measured.
