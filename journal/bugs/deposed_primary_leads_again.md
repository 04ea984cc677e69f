# A new etcd vouched for a deposed primary

- **Found by:** A model that tested the store's disks.
- **How it showed:** A paused primary woke after two machines had lost power, and committed with an empty replica. Runs were lost on both sides.
- **Cause:** The leader key was believed, though an etcd that is founded anew knows of no earlier election.
- **Fix:** It is believed only beside a record, made for this very etcd, that two replicas knew of no later timeline. See [the rules for bad disks](../bad-disks.md).
- **Test:** `tests/cluster/test_bad_disks.py`.
- **Cost:** Two more reads of etcd in an election. If etcd was founded while both standbys were down, commits wait for both.
