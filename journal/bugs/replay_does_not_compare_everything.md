# Replay misses some differences

- **Found by:** A model that tried the docs' limits
- **How it showed:** A resume goes on though C code prints something else, gets another answer from `stat` or `access`, or fills a memory map otherwise and later overwrites that. The same holds for `select.poll`. C code writes a whole file again in the run's folder, `$TMPDIR` and `~/.cache`. A task can change a file before another task's difference parks the run.
- **Cause:** A live run is not traced, so none of this is in the record. A task cannot wait for the others inside `open`.
- **Fix:** None. It is open. [Watching C code](../watching-c-code.md) has the options for C code. No fix was tried for `poll` or for tasks.
- **Test:** `tests/script/test_files_still_open.py`, expected to fail.
- **Cost:** None measured.
