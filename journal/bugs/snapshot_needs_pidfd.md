# A snapshot beside native threads failed the script on some builds of Python

- **Found by:** The project's own tests, on conda-forge's Python 3.13
- **How it showed:** A request raised AttributeError for `os.pidfd_open`.
- **Cause:** Our regression. The watch for a stuck fork used a function that those builds lack.
- **Fix:** It reads the child's state from /proc alone.
- **Test:** `tests/early/test_unnoticed_forks.py`: a thread inside OpenBLAS.
- **Cost:** None measured by itself.
