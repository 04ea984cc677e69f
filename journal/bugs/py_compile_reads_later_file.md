# `py_compile` checks a later version on replay

- **Found by:** A model that tested resumes of files and clients
- **How it showed:** A file with a syntax error passed on a resume, since the script had mended it later.
- **Cause:** The loader's `get_data` had no stand-in.
- **Fix:** Outside an import, it is a recorded read.
- **Test:** `tests/script/test_files_twice.py`.
- **Cost:** None measured.
