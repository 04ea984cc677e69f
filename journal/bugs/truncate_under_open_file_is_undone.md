# A resume undoes `os.truncate` of a file that is open for writing

- **Found by:** A model that tested the core
- **How it showed:** A script wrote `abcdef`, truncated the file to 2 bytes by name and was killed. After the resume the file held `abcdef`, with exit code 0.
- **Cause:** Replay's scratch copy got only what went through its own handle, and could be written over the real file before replay had passed the truncation. The same held for a second `open` with `w`, and for a truncation through another handle.
- **Fix:** Each truncation is passed on to the file's other scratch copies. A copy waits until replay has passed the recorded truncations and opens of its file.
- **Test:** `tests/script/test_behind_file_objects.py::test_a_resume_keeps_the_truncation_of_an_open_file`. 23 of its 36 cases failed.
- **Cost:** None in a live run.
