# A closed file raises EBADF on a resume

- **Found by:** A model that tested resumes of files and clients
- **How it showed:** A model call raised `OSError` on replay, after the script had read and removed a file.
- **Cause:** A reader's close is not heard. Its handle was known by descriptor and inode, and a scratch file got both.
- **Fix:** A reader's handle ends when its raw file is closed or gone.
- **Test:** `tests/script/test_files_twice.py`.
- **Cost:** None measured.
