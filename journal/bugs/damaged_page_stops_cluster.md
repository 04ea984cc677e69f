# A flipped bit stopped the cluster

- **Found by:** A model that tested disk faults.
- **How it showed:** Every command hung.
- **Cause:** The error was retried for ever, holding its lane.
- **Fix:** See [damaged-disks](../damaged-disks.md).
- **Test:** `tests/cluster/test_damage.py`.
- **Cost:** A failover and a copy.
