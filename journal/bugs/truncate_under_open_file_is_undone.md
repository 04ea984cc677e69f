# A resume undoes `os.truncate` of a file that is open for writing

- **Found by:** A model that tested the core
- **How it showed:** A script wrote `abcdef`, truncated the file to 2 bytes by name and was killed. After the resume the file held `abcdef`, with exit code 0.
- **Cause:** Not traced. By reading, replay's scratch copy gets only what goes through the handle.
- **Fix:** Open. None has been tried.
- **Test:** `tests/script/test_descriptors_still_open.py::test_a_resume_keeps_a_change_to_an_open_file`, which is expected to fail.
