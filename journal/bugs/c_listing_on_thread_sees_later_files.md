# C listing on thread sees later files

- **Found by:** A model that tried the docs' limits
- **How it showed:** A pool's job counts a folder's files with pyarrow before each write. The resume reports [3, 3, 3] for [0, 1, 2], with exit code 0. C code lists a folder off the main thread, the run adds files to it, and the count is used after the crash. The control has no crash.
- **Cause:** script/files/foreign.py, `Foreign._opening`, checks a listing only if `is_main`.
- **Fix:** None yet. There was no time for an attempt.
- **Test:** `tests/reproductions/exemptions/c_listing_on_thread_sees_later_files.py`, expected to fail.
- **Cost:** None measured.
