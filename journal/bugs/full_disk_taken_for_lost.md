# A full disk was passed over and wiped

- **Found by:** A model that tested the store's disks.
- **How it showed:** It had the only copy of a confirmed run, since the other disk with it had gone back.
- **Cause:** Any server that did not start counted as a broken disk.
- **Fix:** A disk is broken only if its server fails three times where a trial server gets its room and memory. Otherwise the end of its log counts. See [the rules for bad disks](../bad-disks.md).
- **Test:** `tests/cluster/test_bad_disks.py`.
- **Cost:** Commits wait for room on a full disk that is ahead of two untrusted ones, if something else takes its reserve.
