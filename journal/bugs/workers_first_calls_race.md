# A worker's first calls hung or failed

- **Found by:** A model that tested quotas
- **How it showed:** Calls that began together raised a made-up `OSError`.
- **Cause:** One thread compared the old descriptor with the new inode, and took the link for closed.
- **Fix:** The two are kept and read as one.
- **Test:** `tests/script/test_workers.py`: not cut off.
- **Cost:** None.
