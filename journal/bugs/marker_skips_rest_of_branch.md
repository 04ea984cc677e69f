# A marker file makes a resume skip the rest of its branch

- **Found by:** A model that read the code
- **How it showed:** A script made a file, killed itself if a variable was set, and had more work in that branch. The resume saw the file and skipped that work.
- **Cause:** Any small file that was made just before a self-kill stayed visible, so that the script would not die in every attempt.
- **Fix:** If the branch that made the file has a way past the kill, replay takes that branch again, and the marker counts only after it too has died there. The same rule for a file that is written outside any branch failed: a script that counts its attempts there repeated its unrecorded work before the kill. That case stays open.
- **Test:** `tests/script/test_last_moments.py`.
- **Cost:** A script whose conditional kill comes again dies twice.
