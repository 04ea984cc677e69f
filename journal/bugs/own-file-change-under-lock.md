# The script's own change to a file parked a resume under a database lock

- **Found by:** A model that attacked the fixes
- **How it showed:** A file that was saved by `os.replace`, or that a command had appended to, counted as another's.
- **Cause:** The check had stopped trusting the time of the change, since the end of an attempt is noticed late.
- **Fix:** That time is trusted if the run has changed that path or has run a command.
- **Test:** `tests/script/test_databases.py`: a file that the script changed under a lock.
- **Cost:** None measured.
