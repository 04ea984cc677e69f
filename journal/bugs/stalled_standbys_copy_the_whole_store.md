# Standbys with stalled disks were killed, and copied the whole store

- **Found by:** A model that tested overload.
- **How it showed:** After a minute of 20 s syncs, no run moved until long after the disks were well.
- **Cause:** Any 15 s without progress counted as a broken replica.
- **Fix:** Time in which a process of a standby waits for its device does not count. `cluster ps` then says that it is held up.
- **Test:** `tests/cluster/test_bad_disks.py`.
- **Cost:** None.
