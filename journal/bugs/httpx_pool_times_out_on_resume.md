# Replay stalled at a pool with few connections

- **Found by:** A model that tested the promises under faults
- **How it showed:** A resume raised `PoolTimeout`, or parked as diverged. `requests` with `pool_block` parked too.
- **Cause:** A thread held a turn while it waited for its place in the recorded order, behind one that had no turn.
- **Fix:** Beside other threads, a replayed request takes no turn. A timeout at the pool is recorded. A thread that is alone still takes its turn, since older trails have no record of a timeout.
- **Test:** `tests/transport/test_turns.py`.
- **Cost:** Requests that were in flight at the crash are asked again besides the pool's limit.
