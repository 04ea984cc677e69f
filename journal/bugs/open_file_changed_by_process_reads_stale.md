# Open file changed by a process reads stale

- **Found by:** A model that tested the core and the connectors
- **How it showed:** A `Popen` or C code filled a `NamedTemporaryFile` by its name. After a kill, the resume read it as empty, and exited with 0.
- **Cause:** Replay's scratch file has only the script's own writes. The content was noted only after an awaited command or a lock.
- **Fix:** `script/files/by_name.py` keeps the file's stamp after each of the script's writes. If it differs later, reads note their bytes, and the next mark notes the whole file. Beside threads there are no marks, so any thread's next step notes the file, with the count of the script's reads, writes and seeks so far. Replay shows that version before the next of those.
- **Test:** `tests/script/test_files_by_name.py`.
- **Cost:** Two `fstat` calls for each block that is written to a file opened with `r+` or `w+`, and a copy at each step by which others have changed it.
