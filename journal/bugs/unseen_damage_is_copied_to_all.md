# A damaged page header passed the check, and was copied to every replica

- **Found by:** A model that tested the store's disks.
- **How it showed:** One zeroed block on a standby, and two moves to empty disks, lost a confirmed run.
- **Cause:** `pg_basebackup` skips a page whose header says that it is unused or newer than the backup. A copy counted as checked.
- **Fix:** The check reads every header itself. A copy's headers are checked before it replaces a disk, and it is compared with the third replica before it is admitted. See [the rules for bad disks](../bad-disks.md).
- **Test:** `tests/cluster/test_damage.py`.
- **Cost:** A check reads the disk three times in place of two, and a copy is checked too.
