# The shadow read a named pipe through C code

- **Found by:** A model that tested the shadow.
- **How it showed:** The script's input was gone, and it hung.
- **Cause:** Only Python's `open` was checked, and seccomp cannot tell a pipe's path from a file's.
- **Fix:** A package's function, or local work, is not called with the name of a pipe or a device. A path that C code
  finds by itself is still open.
- **Test:** `tests/early/test_unnoticed_forks.py`.
- **Cost:** One `stat` for each string given to a package in a pass.
