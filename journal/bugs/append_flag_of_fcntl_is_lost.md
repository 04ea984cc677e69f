# A resume forgets an `O_APPEND` that `fcntl` set

- **Found by:** A model that tested the core
- **How it showed:** A write after the resume went to the descriptor's offset, and gave `Xbc` for `abcX`.
- **Cause:** The real file was opened again with its first flags.
- **Fix:** It gets `O_APPEND` and `O_NONBLOCK` as the descriptor that it replaces has them.
- **Test:** `tests/script/test_behind_file_objects.py::test_a_resume_keeps_the_flags_that_fcntl_set`.
- **Cost:** None in a live run.
