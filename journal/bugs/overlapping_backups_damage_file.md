# Two backups damaged one file

- **Found by:** A model that tested the operator's tools.
- **How it showed:** The first exited with 0, and its file did not restore.
- **Cause:** Both wrote FILE.partial.
- **Fix:** The second is refused by a lock. Two temporary files would let the older backup replace the newer.
- **Test:** `tests/cluster/test_backup.py`.
- **Cost:** None.
