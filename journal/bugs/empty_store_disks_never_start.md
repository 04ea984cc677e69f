# Three empty disks never started beside a live etcd

- **Found by:** A model that tested the operator's tools.
- **How it showed:** Patroni said "system ID mismatch" for ever.
- **Cause:** etcd kept the old database's id.
- **Fix:** A replica that has passed the gate overwrites it.
- **Test:** `tests/cluster/test_backup.py`.
- **Cost:** None.
