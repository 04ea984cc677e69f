# A zeroed page repeated a payment

- **Found by:** A model that tested disk faults.
- **How it showed:** Output was gone, and a resume paid again.
- **Cause:** A replica was trusted by its log's position.
- **Fix:** See [damaged-disks](../damaged-disks.md).
- **Test:** `tests/cluster/test_damage.py`.
- **Cost:** A read of the disk at each start, and a count in each save.
