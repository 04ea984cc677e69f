# Two old disks lost commits unreported

- **Found by:** The docs and the journal admitted it.
- **How it showed:** The same id paid again.
- **Cause:** Only the replicas knew how far the log had come.
- **Fix:** Gateways keep a mark and the ids that they accepted (`store/memory.py`). The data is still lost, but nothing
  repeats.
- **Test:** `tests/cluster/test_damage.py`.
- **Cost:** Two commits a second for each gateway.
