# A file that was read under a lost database lock was not checked

- **Found by:** A model that read the earlier fixes
- **How it showed:** Another worker took the lock while the run was down and changed the file. The resume wrote a row from
  the old content.
- **Cause:** Only file locks followed the files that were read under them.
- **Fix:** Advisory and row locks use the same check.
- **Test:** `tests/script/test_databases.py`: what a lost lock guarded elsewhere.
- **Cost:** None measured.
