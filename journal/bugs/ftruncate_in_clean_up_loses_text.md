# `os.ftruncate` in a clean-up loses text

- **Found by:** A model that tested the core
- **How it showed:** After Ctrl-C, a clean-up cut a part of a line off by descriptor. The resume exited with 0, and that part was missing.
- **Cause:** Only the `truncate` of a file object or a path was heard.
- **Fix:** `os.ftruncate`, and `os.truncate` of a descriptor, go the same way, so this resume parks.
- **Test:** `tests/script/test_open_files_that_change.py`.
- **Cost:** None.
