# Damaged disks

**Problem.** The start gate compared logs. A table's page could be changed or zeroed on a replica whose log was whole.

**Rule.** Damage is looked for before a replica is trusted, and noticed when it is read. A damaged replica gives up its disk
and copies the primary.

| Check | Finds | When |
|---|---|---|
| `pg_basebackup --target=blackhole` | A wrong checksum | At the gate, and every six hours |
| Blank pages and files' ends, against a peer's page that is older than this replica's checkpoint | Zeros, and a cut file | The same |
| `pg_xact`, against a peer's | Commits that are no longer marked | The same |
| `sizes`, which triggers keep | Rows that a record, kept files or the table of runs have lost | At each read of a record, and before a backup |

A gateway tells the store node by holding an advisory lock, which needs no new port and is harmless on an existing server.

## Wrong guesses

- `pg_stat_database.checksum_failures` was to show what the backup found. With PostgreSQL 15 it stayed 0 after one bad page,
  so the program's own message is read.
- A failover was to be enough. It was not: the damaged primary had marked the lost rows' index entries as dead, and by our reading
  the log took those marks to the whole replicas, which lacked the run too. The new primary now rebuilds its indexes.
- A replica was spared by one rule under Patroni and by another at the gate, and went back and forth every second.

## Not mended

A running primary that writes into a zeroed page takes it for new, and the standbys' replay then wipes their copy. `sizes`
notices the loss, and only a backup has the rows. These were weighed:

| Option | Why not |
|---|---|
| Refuse the write in a trigger | No trigger learns the page beforehand. Afterwards the log has the record, and a standby replays it even if the transaction aborts. |
| `wal_consistency_checking` | It compares the pages after the write, which are equal. |
| Check more often | The page is read and written in one step, so some window stays. |
| Keep each row in two tables | It would work, at twice the log and the disk. |

`pg_checksums` was not used, since it needs a clean shutdown.

## Small tables

For teams, tokens, keys, batches, lost ids, callbacks, quotas, sign-outs and usage, that last option is cheap, and was built. Counting their rows, with the archive
to bring them back, would have left out clusters with their own PostgreSQL. Putting a row back is not enough: its index entry may point at another row by then, and a standby
whose page is whole would have it twice. So the table and its indexes are first written anew.

Until a gateway's next count, about a second, a submit, a token, a key or a batch that would be missed waits. A list, a budget or an update by a stale index entry can still be wrong in that time.

## Limits that follow from the promises

- **Commits wait for the third replica once the primary and a standby have both stopped.** Take a commit that only those two
  had. The standby returns, and cannot tell whether its disk is the one that it had. If it is an older one, the two that run
  lack the commit, and look just as they would if it had never been made. Going on would lose it to one bad disk.
  Neither etcd nor the gateways can vouch for that disk, unless each commit waits for them too.
- **A restore cannot know what came after its backup once every disk is lost.** An id that ran later looks like a new one, and a
  run that went further looks like one that did not. So unfinished runs are parked, and only an operator resumes them.
