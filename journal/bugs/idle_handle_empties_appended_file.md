# An idle handle cuts off what another has appended

- **Found by:** A model that tested resumes of files and clients
- **How it showed:** With one file open as `a` and as `r+`, a resume after Ctrl-C lost the first line.
- **Cause:** Each handle has its own scratch file on replay. The idle one's lacked the line, and was written over the real file.
- **Fix:** A write goes to the scratch files of the file's other handles too. Appends reach the real file first, and a handle with a sibling never shortens it.
- **Test:** `tests/script/test_files_twice.py`.
- **Cost:** None in a live run.
