# One changed bit in a backup's last line passed the check

- **Found by:** A test that failed once.
- **How it showed:** The file was taken to have objects, or to have none, and a test failed by chance.
- **Cause:** The checksum does not cover the line that tells the two formats apart.
- **Fix:** That line must agree with how the checked part ends.
- **Test:** `tests/cluster/test_backup.py`.
- **Cost:** None.
