# A shortened file gets its lines back beside threads

- **Found by:** A model that tested the core
- **How it showed:** A command emptied a file that was open for appending, or the script emptied its log. A resume appended the old lines again.
- **Cause:** Beside threads no mark has the size. Only the script's own shortening was noted, and for logs that note was ignored.
- **Fix:** Each step and each command's end checks that such a file is as long as it was, and as the script's writes have made it. If not, a resume parks. A file that had no line yet goes on from its new size.
- **Test:** `tests/script/test_open_files_that_change.py`.
- **Cost:** An `fstat` at each step for each such file. A log that is rotated by truncation beside threads now parks a resume.
