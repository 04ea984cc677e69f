# After a restore, an id ran again while the gateway that knew it was still down

- **Found by:** A model that tested the operator's tools.
- **How it showed:** A repeated submit reached the gateway that was started first, and paid a second time.
- **Cause:** Each gateway tells the store of lost ids as it starts, and nothing waited for that.
- **Fix:** A restore leaves a blank mark for each gateway. While one of those in `cluster.toml` has not replaced it, a submit waits for 30 s and is then refused. When old disks return with no restore, nothing waits for a gateway that is down.
- **Test:** `tests/cluster/test_backup.py`.
- **Cost:** After a restore, no submit is taken until every gateway has started once or has been removed.
