# A restore passed over the chain with the later runs

- **Found by:** A model that tested the operator's tools.
- **How it showed:** After the replicas had gone back, it said that no archive had what came after the backup.
- **Cause:** It looked only at the newest chain of the backup's lineage, and pruning counted the older one as superseded.
- **Fix:** The archive marks a chain as lost if the store lacks what a standby had confirmed of it. Such chains are kept and compared. See [what a restore proves](../what-a-restore-proves.md).
- **Test:** `tests/cluster/test_restore_sources.py`.
- **Cost:** One small write a second on the archive's disk, and a replay for each such chain.
