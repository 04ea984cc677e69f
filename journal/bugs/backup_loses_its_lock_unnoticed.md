# A backup did not notice that it had lost its lock

- **Found by:** A model that tested the store's disks.
- **How it showed:** From reading: after a failover, gateways could empty a table that a dump on a standby had yet to read.
- **Cause:** The lock went with its session, which nothing looked at again.
- **Fix:** The backup fails unless that session lasts to its end.
- **Test:** `tests/cluster/test_bucket_restores.py`.
- **Cost:** A backup during a failover has to be repeated.
