# A crash of the primary's server stopped the store while a standby was down

- **Found by:** A model that tried to break the fixes.
- **How it showed:** After one killed process, the two sound replicas waited for the third. No release had this.
- **Cause:** The fix for a recovery that ends early made every crashed server wait for all three disks.
- **Fix:** A primary passes once it is back where it was last seen, and each standby that it had is present, trusted and not ahead.
- **Test:** `tests/cluster/test_bad_disks.py`.
- **Cost:** None.
