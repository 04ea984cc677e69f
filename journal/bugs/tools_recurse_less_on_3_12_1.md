# Tools recurse less deeply on Python 3.12.1 (open)

- **Found by:** The tests, run on Python 3.12
- **How it showed:** A tool that called itself 950 times raised `RecursionError`.
- **Cause:** From reading: a tool's call passes through C, and that version has a fixed, low limit on such frames.
- **Fix:** None was tried.
- **Test:** `tests/script/test_unrecorded.py`, marked as expected to fail there.
- **Cost:** None measured.
