# A line written at Ctrl-C stayed in a file that was never closed

- **Found by:** A model that stopped ordinary scripts at random times
- **How it showed:** The file had `interrupted` in its middle after the resume.
- **Cause:** Only the note of a close said how a clean-up had left a file.
- **Fix:** A stopping script notes the same of each file that is still open.
- **Test:** `tests/script/test_files_proof.py`: the cases of STOPS with last words.
- **Cost:** None measured.
