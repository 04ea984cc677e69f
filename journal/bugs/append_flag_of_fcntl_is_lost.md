# A resume forgets an `O_APPEND` that `fcntl` set

- **Found by:** A model that tested the core
- **How it showed:** A write after the resume went to the descriptor's offset, and gave `Xbc` for `abcX`.
- **Cause:** Not traced. By reading, the file is opened again with its first flags.
- **Fix:** Open. None has been tried.
- **Test:** `tests/script/test_descriptors_still_open.py::test_a_resume_keeps_a_change_to_an_open_file`, which is expected to fail.
