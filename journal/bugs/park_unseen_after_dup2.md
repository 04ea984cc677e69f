# A park has no message if the script has put a file on descriptor 2

- **Found by:** The README's known issues
- **How it showed:** The run exited with 75 and said nothing.
- **Cause:** The runtime wrote to whatever was on descriptor 2.
- **Fix:** It keeps a copy of the first standard error for its own messages.
- **Test:** `tests/script/test_operators_steps.py`.
- **Cost:** None measured.
