# Ctrl-C goes unheard in a pipe's read after an unbuffered file was dropped

- **Found by:** A model that tried to break the fixes
- **How it showed:** `readline` on a command's output ignored Ctrl-C until the command wrote. 86da5a3f does so too.
- **Cause:** The pipe has the dropped file's descriptor, and is taken for that file, so the signal waits for the read to end.
- **Fix:** `open` checks that a known descriptor still leads to its handle's file.
- **Test:** `tests/script/test_behind_file_objects.py::test_ctrl_c_ends_a_read_from_a_pipe_that_has_a_dropped_files_number`.
- **Cost:** One `fstat` for each `open`.
