# Standbys never followed a primary that a new etcd did not know

- **Found by:** A model that read the store's start, after a new store had not become ready in CI.
- **How it showed:** If etcd was founded anew while neither standby had passed the gate, both said "waiting for a primary" for ever, and nothing committed. A new cluster is in that state until its first copy is made.
- **Cause:** A standby needs the word of a trusted third replica, or of etcd. And etcd was told the newest timeline only by two trusted replicas.
- **Fix:** A primary also tells it when both other disks are present and neither is ahead, which is the start gate's own rule.
- **Test:** `tests/cluster/test_bad_disks.py`, and `test_rules.py`.
- **Cost:** None. With one standby still absent, commits wait as before.
