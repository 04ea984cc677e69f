# Clusters on a slow machine

**Problem.** CI failed three tests of clusters among its last hundred. One new store was not ready in 120 s, and the other two left no output.
So **no cause below is proved to be the one that CI met.** By then every worker was in `tests/cluster`, so about 20 clusters shared the disk.

## A new store that is not ready

| Cause | Shown by | Change |
|---|---|---|
| A start made 6,700 syncs, and 3,000 of them one after another: `initdb`, then `pg_basebackup`, then the copy's first start | With 40 ms added to each sync, on crowded cores, the store was not ready in 120 s | The first two leave it to `disk.sync_tree`, which makes 16 at once. Beside the old one, it was ready in 84 s. One run each |
| [A deadlock](bugs/standbys_never_follow_after_new_etcd.md), if etcd loses its quorum for about 40 s during the first copies | A test that hung every time | Fixed |
| etcd synced a disk that it never reads again, so a stalled disk cost it its quorum | Reading | It does not sync. That is 300 syncs fewer at a start |
| Late in a run every block of ports has a note, and the oldest is used again. That could be one from which a worker was still taking ports for its own servers | Reading, and then a test | A block is held for as long as it is being handed out |

Afterwards 48 stores were started, each with two faults at seeded steps of its start: some of its processes frozen for 3 to 25 s, or etcd killed. All became ready.

| Not taken | Why |
|---|---|
| `recovery_init_sync_method = syncfs`, for the last 1,000 syncs in a row | It waits for all that anyone has written to the file system |
| Leaving a copy's sync to its first start | A power cut between the two would leave half a copy that passes for a disk |
| Whole clusters in `/dev/shm`, or behind links | Scripts have a `/dev/shm` of their own, and searches for secrets follow no links, so those tests would prove less. Only the bare `Replicas` of tests are in memory |
| Freeing the System V segment of a server that is killed and loses its disk | Eight test runs at once left 82 in 20 minutes, of the 4,096 that a machine has. It could matter after a day with no reboot |

A start takes 22 CPU seconds, four fifths of them in Python, and no process has over a tenth. That was not cut.

## Tests

`tests/cluster` ran on six crowded cores under `scripts/stall.py`: once with pauses of up to 1 s, and then with pauses of up to 3 s while no sync returned for 10 s in every 70.
Of about 390 tests, one failed in the first run and six in the second. A third run, of the same code, was stopped after 135 with three. The mended code has had no whole run under pauses.

| Test | Cause | Change |
|---|---|---|
| A batch outlives a runner and each gateway (CI's) | It was the folder's longest, at 205 s of its 300. Its 500 short rows were there to make the results break off, yet they fit in a socket | 60 rows of 1 MB, and it asserts that the results broke off. 45 s, where the old one took 114 s beside the same load. It no longer reads more than one page of 200 rows |
| Rows that a zeroed page took come back by themselves (CI's) | A primary that has met damage gives way once it can be spared, which may be after the repair. That failover ends a backup, as backups in a loop showed | The last backup waits for a primary that is not about to give way |
| The same | The product's. Damage brings up to three failovers, each of which cut a repair short and doubled the wait for the next | A failover starts the waits again. The gain was not timed |
| A lagging standby is not copied | After 15 s its node took it for stuck and restarted it | Its nodes never do, so it lags for the whole test |
| One chain drops what only a lost primary had | By reading: after 10 s the standbys would have reconnected, and got those rows | They are frozen meanwhile |
| A script outlives a restore | Each poll is a save, and a runner keeps 64. So the test had 6 s from its backup to its kill. A sleep of 12 s there failed it | Its polls back off. It passes with 20 s |
| Six restores just after `stop gateway1` | The product's. The gateway's last commit still waited for the disk, so the restore said to stop every gateway | It waits up to 60 s while all the gateways' sessions are busy. A live gateway has an idle one. With a standby held down over the stop, the old code refused and the new one restored |
| Each wrong source is refused | It ran out of its 300 s near its end | Its repair and its checks of a bad archive are a second test, with a restore of their own. They took 134 and 119 s there |
| A primary whose disk hangs | A pause caused a failover first, so the disk that hung was a standby's | The disk of whichever replica leads hangs |

A failed test's error now ends with the last line of each node that is not well (`tests/support/last_words.py`).

**What is left.** A store node that stands still for 2.5 s counts as gone, so a test that finds the primary and then acts on it can meet another.
And the longest tests take 130 to 175 s on crowded cores, of the 300 s that any test has.
