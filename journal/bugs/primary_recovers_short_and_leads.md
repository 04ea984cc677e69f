# A primary recovered without its last commits, and went on leading

- **Found by:** A model that tested the store's disks.
- **How it showed:** One damaged block of the log and one killed PostgreSQL process lost a confirmed run.
- **Cause:** PostgreSQL restarted in place as the primary, with no gate.
- **Fix:** `restart_after_crash` is off, and Patroni ends with the server. A crashed server is untrusted. One that was stopped is trusted again once it is back where it was last seen. See [the rules for bad disks](../bad-disks.md).
- **Test:** `tests/cluster/test_bad_disks.py`.
- **Cost:** A crash of one process is a failover. If a standby that it had is lost at the same time, commits wait for that.
