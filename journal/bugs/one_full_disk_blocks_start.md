# One full disk kept the store from starting

- **Found by:** A model that tested the store's disks.
- **How it showed:** After a stop, two whole replicas waited for ever for the third's position.
- **Cause:** That node failed to write its credentials, and never reported a position.
- **Fix:** It goes on with its last credentials, reads the end of its log from the files, and votes with a write in place. It also frees a reserve, so that a full disk that is ahead can start.
- **Test:** `tests/cluster/test_bad_disks.py`.
- **Cost:** 32 MB on each replica's disk.
