# Replay stalled at a pool with few connections

- **Found by:** A model that tested the promises under faults
- **How it showed:** A resume raised `PoolTimeout`, or parked as diverged. `requests` with `pool_block` parked too.
- **Cause:** A thread held a turn while it waited for its place in the recorded order, behind one that had no turn.
- **Fix:** A replayed request takes no turn, and a timeout at the pool is recorded.
- **Test:** `tests/transport/test_turns.py`.
- **Cost:** Requests that were in flight at the crash are asked again besides the pool's limit.
