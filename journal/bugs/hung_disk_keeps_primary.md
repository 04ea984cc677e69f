# A primary whose disk hung stayed the primary

- **Found by:** A model that tested the store's disks.
- **How it showed:** Every run waited, and `cluster ps` showed all as well.
- **Cause:** A primary was behind nobody, so it never counted as stuck.
- **Fix:** It gives way once it has waited 15 s on its log with no progress, while both standbys are ready.
- **Test:** `tests/cluster/test_bad_disks.py`.
- **Cost:** None.
