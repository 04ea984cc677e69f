# After killed restores, the advice left runs out

- **Found by:** A model that killed restores at random moments
- **How it showed:** A restore refused, and named a file of a replaced store to get back. Restoring that left out the newest run, which another such file had.
- **Cause:** A killed restore leaves its file, and the first that had more than the archive was named.
- **Fix:** All are compared, the one that lacks least is named, and so is what it lacks.
- **Test:** `tests/cluster/test_restore_sources.py`.
- **Cost:** Such a refusal loads each of those files.
