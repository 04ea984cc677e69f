# A traceback on replay shows a later source

- **Found by:** A model that tested resumes
- **How it showed:** An agent ran `solution.py`, passed the traceback on, and rewrote the file. On a resume the traceback had the new lines, so the run parked or printed something else.
- **Cause:** `linecache` reads for `traceback` were not recorded, so that a mended script would show its new lines.
- **Fix:** Each traceback notes the version of its users' files. Replay puts that version in the cache by the rule of imports: only if the run itself has changed the file, or it lies outside the script's folder.
- **Test:** `tests/script/test_tracebacks.py`.
- **Cost:** A `stat` and a note for each of the user's files in each traceback that is formatted.
