# A file that is open with `a+` misses what was written by its name

- **Found by:** A model that tested the core
- **How it showed:** A resume read the file without the lines that another handle or process had added, and acted on that.
- **Cause:** Its scratch file has only its own lines, and only files that do not append were watched.
- **Fix:** After another's write, all its reads are noted. A new read goes to the real file, or parks if that may have the run's own later lines.
- **Test:** `tests/script/test_open_files_that_change.py`.
- **Cost:** Two `fstat` calls for each block that is written to such a file.
- **Still open:** `tell` after a write counts only that handle's lines on replay. Beside threads, a reader stays on its old copy while an appender's file has lines that replay has not matched. No fix has been tried.
