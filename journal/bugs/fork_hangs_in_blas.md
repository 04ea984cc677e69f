# A snapshot hung in OpenBLAS's fork handler

- **Found by:** A model that tested the shadow.
- **How it showed:** The script hung for good at its first slow call.
- **Cause:** The handler shuts down a pool that another thread is using.
- **Fix:** A process with threads is forked by `_Fork`, which runs no C handler.
- **Test:** `tests/early/test_unnoticed_forks.py`.
- **Cost:** Looking ahead beside threads needs glibc 2.34.
