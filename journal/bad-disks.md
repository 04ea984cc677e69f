# Rules for bad disks

Nine bugs had one cause: something other than the disk's own evidence decided whether a replica was sound.

1. **Every start of a server passes the gate.** Neither PostgreSQL nor Patroni restarts one.
2. **A log counts until its disk is shown to be damaged.** A server that does not start reports the end of its log from the files.
   It is passed over though ahead only if a trial server, with the same settings on that disk, gets its room and memory.
3. **A copy is checked before it replaces a disk,** and compared with the third replica before it votes. The old disk goes first only
   if both do not fit, and the other two have all its commits.
4. **etcd vouches only for what it has seen.**
5. **A primary is judged by its log's progress,** and a copy may come from either sound replica.

| Option | Why not |
|---|---|
| Distrust every server that restarts | A primary that Patroni demotes for want of etcd would then need all three replicas. After a crash, a primary needs only the standbys that it had then. |
| Never pass over a disk whose log is ahead | A primary that loses its control file in a power cut is nearly always ahead by something unconfirmed, so one bad disk would stop the store. |
| Tell want of memory by PostgreSQL's error | A failure to map shared memory has no code of its own. `postgres --check` takes 50 ms, and shows it. |
| Find the log's end with `pg_waldump` | It stops at damage, as the server does, and opens no `.partial` file. |
| A hung primary is one whose flushed position stays behind its inserted one | An idle server leaves an unfinished page unflushed. So a process must also be waiting on the log. |

What is left: a server that is stopped on purpose keeps its trust if it gets back to where it was last seen, up to a second before.
Damage within that last second, at that very stop, goes unseen unless the other replica with those commits votes. So does such damage at a
crash, if an absent standby came, acknowledged those commits alone, and left again, all between two looks of the primary's node.

Three loads of 200 s with killed, paused, old and empty replicas finished 465 runs, and parked none. In one, the checker flagged four steps as not built on one
saved result. Lookahead chains calls on answers that are not saved yet, four in a stall of 2 s, and a lost gateway leaves those as extra requests. A repeat that told
the two apart found one such request, and no wrong result. That the first four were of that kind is inferred.
