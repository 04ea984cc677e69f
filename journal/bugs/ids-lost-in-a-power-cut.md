# A gateway forgot its latest ids in a power cut

- **Found by:** A model that tested the operator's tools.
- **How it showed:** After a power cut, the loss of the store and a restore, a repeated submit ran again and paid twice, though the gateway's disk had survived.
- **Cause:** Its list of ids and its mark were never synced, so the last 30 s were lost.
- **Fix:** Both are synced after each mark, on a thread. Syncing before each submit would let a gateway's own slow disk stall it, so the last second can still be lost.
- **Test:** `tests/cluster/test_damage.py`. The tester's script cuts the power of a real ext4.
- **Cost:** Up to four syncs, twice a second.
