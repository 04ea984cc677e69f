# C read sees replaced file

- **Found by:** A model that tried the docs' limits
- **How it showed:** lxml reads a stock of 10. The script's next request has that file replaced. The resume reads 9, and reports 8 left for 9, with exit code 0. A file that C code has read is replaced by one with an older time, as by mv, cp -p or rsync -t, and then a crash. A plain rewrite parks. The control has no crash.
- **Cause:** script/files/foreign.py, `Foreign._is_later`, goes by st_mtime_ns alone, and not by st_ctime_ns.
- **Fix:** The run parks if the file's status, or a link or moved folder on its path, has changed since the thread's last known time. See [watching C code](../watching-c-code.md).
- **Test:** `tests/script/test_files_of_c_code.py`, and the script of this name in `tests/reproductions`.
- **Cost:** A note for each of a thread's last 256 waits before a step.
