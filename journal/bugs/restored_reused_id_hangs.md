# After a restore, a lost run with a reused id never resumed

- **Found by:** A model that attacked the fix for restore_forgets.
- **How it showed:** The resumed run stayed `running`, with no output.
- **Cause:** The new trigger sliced `owners`, and a slice starts at 1, where that array is indexed by epoch.
- **Fix:** It builds the array as a submit does.
- **Test:** `tests/cluster/test_backup.py`.
- **Cost:** None.
