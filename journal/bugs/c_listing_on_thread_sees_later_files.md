# C listing on thread sees later files

- **Found by:** A model that tried the docs' limits
- **How it showed:** A pool's job counts a folder's files with pyarrow before each write. The resume reports [3, 3, 3] for [0, 1, 2], with exit code 0. C code lists a folder off the main thread, the run adds files to it, and the count is used after the crash. The control has no crash.
- **Cause:** script/files/foreign.py, `Foreign._opening`, checks a listing only if `is_main`.
- **Fix:** Listings are judged on every thread, and the run parks. See [watching C code](../watching-c-code.md).
- **Test:** `tests/script/test_files_of_c_code.py`, and the script of this name in `tests/reproductions`.
- **Cost:** None measured.
