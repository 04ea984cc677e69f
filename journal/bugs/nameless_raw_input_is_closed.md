# `open(0, 'rb', 0).read()` raises `OSError`

- **Found by:** A model that tried to break the fixes
- **How it showed:** It raised `EBADF` with no crash.
- **Cause:** `routed` in `script/inputs/stdin.py` gives the file another object's methods, which do not keep it alive, so it closes descriptor 0 before the read. A reference back would make a cycle, and close it late.
- **Fix:** For an unbuffered file the methods are replaced on its class, and find the file in a weak table.
- **Test:** `tests/script/test_behind_file_objects.py::test_unbuffered_input_is_read_through_a_file_with_no_name`.
- **Cost:** Once a script has opened its input so, each raw read of any file makes one more call.
