# A replica with an unreadable sector never passed the gate

- **Found by:** A model that tested the store's disks.
- **How it showed:** It checked its disk again and again.
- **Cause:** The check's `OSError` counted as a passing fault.
- **Fix:** `EIO`, `EBADMSG` and `EUCLEAN` are damage, and the replica copies another.
- **Test:** `tests/cluster/test_bad_disks.py`.
- **Cost:** None.
