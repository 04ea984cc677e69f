# A tool that Ctrl-C cut short loses its later lines

- **Found by:** A model that fixed resumes, with generated scripts
- **How it showed:** A tool appended `in` to an open file, was interrupted, and ran again on the resume. Its line `out` never reached the file, and the run exited with 0.
- **Cause:** The end of the interrupted call marked the file. The second try came to that mark, so all that it had written counted as there already.
- **Fix:** The marks after a step and before a sleep leave appends out while the script may be stopping. In an older record, such a last mark is dropped.
- **Test:** `tests/script/test_last_moments.py`.
- **Cost:** None measured.
