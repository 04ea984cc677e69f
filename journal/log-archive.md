# Archiving the store's log

A restore gave the store as it was at its backup. Later runs were gone, and a plain `resume` of an unfinished run repeated
the side effects that it had made since. A page that turned to zeros under the primary could take rows from all three replicas,
and nothing could bring them back. Expected failures in `tests/cluster` showed both.

## Where the log goes

| Option | Why not, or why |
|---|---|
| pgBackRest | One more program to install on every machine, and `cluster up` must need nothing new. Not tried. |
| `archive_command` on each replica | It ships whole files, so a quiet store's last minutes would be missing. It needs a shared file system. A failed command fills the primary's disk. |
| A fourth standby | It replays a wipe at once, and has no past. |
| A receiver in each gateway | Every gateway would need a disk twice the store's size. |
| **A node of its own, with `pg_receivewal --synchronous`** | It can be put on any machine, and its folder is the spool from which an object store can be filled later. |

The log is physical and a backup is a logical dump, so the log cannot be applied to a backup. The archive keeps its own copy of the
disk. A restore replays that in a scratch server, dumps it, and loads the dump by the old path. That costs one more pass over the data. In
return there is one way into the store, which is one transaction, migrates old tables, and needs no change to the start gate.

`cluster up`, with one gateway and one runner, took 6.2, 7.3, 7.2 and 6.9 s before, and 9.7, 7.4, 6.9 and 6.2 s with the archive
(alternately, on four cores of a machine at a load of 60 to 100). The first copy takes 0.5 s and 27 MB. The archive takes as much of the primary's link as a standby does.

Its cost to commits is lost in the noise at 2,000 results a second. A full load of 10,000 was not measured. These are from `benchmarks/store_load.py --rate 2000 --writers 2 --runs 200 --seconds 15`,
run alternately, with all nodes on one disk and four AMD EPYC cores, on a machine at a load of 60 to 100.

| | Median save, ms | p99, ms | The archive's CPU |
|---|---|---|---|
| With the archive | 8.1, 9.0, 8.9 | 35, 38, 33 | 0.7 to 0.8 s a run, or 5% of a core |
| Without | 9.4, 9.8, 8.7 | 47, 44, 28 | |

The archive's tests also pass on PostgreSQL 18 (three of them were run), and a cluster on disks of 15 starts and restores with 18 first on `PATH`.

## No slot

A replication slot would keep the log for an archive that is away, but an unbounded one fills the primary's disk, and on PostgreSQL 15 it does not
follow a failover. So the archive relies on `wal_keep_size`, as standbys do, and begins a new chain if that was not enough. A bounded slot can be
added without changing anything else.

## Where to go on from

The first design parsed timelines' history files, and compared system identifiers. It had a hole: if all disks go back, a timeline's number
can be used twice, and `pg_receivewal` would append one history to another. Comparing bytes covers every case with one rule. The archive goes on
from its newest file that the primary has too. If that is not its newest file, a new chain shares the earlier ones by hard links, so nothing that
was archived is ever cut off. If there is none, it takes a new copy.

A store that has lost its disks starts empty, and the archive follows it. That must not push out the chain that the restore needs. So the
store has a `lineage`, which backups and restores carry along, and chains of other lineages are kept apart, those with runs first.

## When the archive is whole

No commit waits for the archive. If they did, its machine would be a single point of failure. If they waited only while it is in touch, it could not
tell afterwards whether the store had died or had gone on without it. So only a witness can say. Gateways already keep a mark on their disks. The
archive is whole if it has seen every gateway leave, and no gateway's disk has a later mark. A restore can read only the disks of its own machine,
so on several machines every unfinished run has to be settled. Letting gateways vouch as they start would end that, and is not built.

The marks are half a second apart, and the archive lags by less. So the usual case became one that the gateway's check had let through: the store has the last
mark, and lacks a submit that followed it. After a restore a gateway now reports its ids whatever the marks say.

## The doubt is in the store

The plan was to append a `Doubt` to each run's trail. But a restore is one SQL transaction, and trails are encrypted and of four formats. A run that had only been
queued has no trail at all, and the row could collide with one from a script that is still alive. A column and a trigger cover all of those, and older gateways too.
A settlement also waits until the old script is known to be dead, which ends the adoption of a live script after a restore.

## Deleted runs

The archive's end has every deletion, so a restore to it would not undo a mistaken `delete`, as restores used to. Runs that only the backup has are therefore copied in.

The first version always preferred the archive's copy of a run. Reading it again showed the hole: if the archive node was down when the backup was taken, that
threw away what the backup had. The later of the two now wins, by the gateways' marks.

Later is not always further. After a restore to the wrong, older backup, the archive follows the store back, and its end then won over the right backup. The run that
had finished in that file came out parked. Merging the two run by run would have to merge their batches too, so `restore` refuses, and asks which of them is meant.

A restore to the archive's end left no trace on a finished run, so an operator could not tell from the run that it had been through one. The store now keeps a row for each restore, which `show` prints.

## The zeroed page

The wipe is an ordinary `INSERT+INIT` record. PostgreSQL also writes one for each page that vacuum has emptied, so `pg_waldump` cannot pick it out. The repair
searches by halves instead, with `sizes` as the test.

Stopping at the first place where the counts come out right would be wrong. A run may delete a result that it never used, so an early place can
have one row too many and lack another. The search goes on until the run's row in `sizes` was last written by the same transaction on both sides. Then
nothing but the wipe lies between them. For a run that had ended, the first probe after its end is enough.

Rows that the archive's end still has are left to the store nodes. The standbys have them too, and a copy would give them each row twice.

Not covered: a run that was hit twice with writes between, a page of `sizes` itself, and the pages that hold large values apart from their rows. Each probe replays
a chain from its start, so on a large store a repair takes hours.
