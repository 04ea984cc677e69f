# What a restore proves

A restore took the newest chain on trust, and eight bugs followed. Now:

1. **It compares sources by their runs.** Every chain that no other is known to continue, here or in the bucket, is replayed. One is
   taken only if it has as much of each run as all others, apart from runs that it has deleted. Otherwise the operator chooses,
   as also when the store itself has more than its archive.
2. **It checks the one that it takes:** its secret, its lineage, that the log replays to its last records, and each object that it names.
3. **It saves what it replaces,** and reports the runs that only that store had. A later restore refuses to pass that file over.
4. **No copy in the bucket shrinks.**

Until its one transaction commits, a restore only adds files and objects. So one that is killed can simply be repeated.
In 14 rounds of four restores, from right and wrong sources and most of them killed at random, one more and its advice got every run back each time. An earlier such load had found
[one fault](bugs/restore_advises_oldest_replaced_store.md). One restore onto replicas that had only just been started exited with 1. Its message was not kept, and six more tries did not repeat that. Nor did eight that began at random moments of the replicas' start: each succeeded, or refused with 2.

| Option | Why not |
|---|---|
| Order chains by timeline and position | Replicas that go back to a snapshot reuse a timeline's number, and even its starting point. |
| Count every fork as a lost store | A failover forks the chain whenever the archive was ahead of the standbys, and two of those would push out a real one. So the archive notes how far a standby had confirmed. |
| Keep the replaced store as a frozen chain | A cluster with its own PostgreSQL has no archive, and the archive may be down or behind. |
| Take a run whose objects are lost from the log before its sealing | That is one replay for each sealing, of 16 runs. Such runs are named instead. |

## Losses that no restore can undo

| Loss | Why it stays |
|---|---|
| Commits that the archive lacked when all three replicas were lost | No copy exists. Making commits wait for the archive would let one disk stop the cluster. |
| A commit whose two disks both went back, with no archive | No copy exists, and three replicas cannot outlast two faults. Gateways notice, and park. |
| An object that the bucket loses before any backup has it | The bucket has the only copy, once the log from before its sealing is gone. Until then, see the last option above. |
| The id of a run that began after the backup, if the replicas, the archive and its gateway's disk are lost | Nothing is left that tells it from a new id. A batch's rows are known in advance, so those park. |
| A file and an archive that each have more of some run | Nothing is lost: the restore refuses, and either can be restored. |
| Two replicas go back, and a gateway with an empty disk starts before the others | It sees what it would see at an ordinary start. Waiting for the others would let one lost gateway stop the cluster. |
