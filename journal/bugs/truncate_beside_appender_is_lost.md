# A resume loses a truncation of a file that is also open to append

- **Found by:** A model that tried to break the latest fixes, with random scripts
- **How it showed:** A script had one file open with `w+` and with `a`, wrote through both, and was killed. After the resume it truncated the first. The file stayed whole, and the run exited with 0. 86da5a3f does the same.
- **Cause:** From reading: the first stays a scratch file for as long as it follows its appending sibling, so the truncation does not reach the real file.
- **Fix:** None.
- **Test:** `tests/script/test_behind_file_objects.py`, an expected failure
- **Cost:** None.
