# A run that lost files exited with 0

- **Found by:** The docs and the journal admitted it.
- **How it showed:** Fifty of 10,050 files were thrown away.
- **Cause:** The exit code was the script's alone.
- **Fix:** It is 70, as is that of `files --into`. The limits stay.
- **Test:** `tests/client/test_fetching.py`.
- **Cost:** None.
