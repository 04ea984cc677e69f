# Many gateways collapsed on slow commits

- **Found by:** A model that overloaded the cluster
- **How it showed:** With 36 gateways and commits of 0.5 s, calls fell to a fifth, and healthy gateways deposed each other.
- **Cause:** Heartbeats waited for shared locks, each held until a replica had the commit.
- **Fix:** See [the rule](../locks-and-commits.md).
- **Test:** `tests/protocol/test_overload.py`: test_no_shared_lock_is_held_while_a_commit_waits_for_a_replica.
- **Cost:** One more round trip for each heartbeat and report.
