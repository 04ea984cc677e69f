# A script that ended beside a running child lost what it had written to an open file

- **Found by:** A model that attacked the fixes to destructors.
- **How it showed:** The file was empty, with exit code 0. Running a finished id again emptied it too.
- **Cause:** To run destructors in time, the runtime collects the script's globals. That collection could close a file's descriptor before its buffer.
- **Fix:** Files that are open for writing are held through the collection, and then close in order. One more collection comes first, as in Python.
- **Test:** `tests/script/test_destructors.py`.
- **Cost:** One more collection at the end of such a script.
