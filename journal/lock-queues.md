# No save or deposal waits for a run's lock

In the collapse on many machines, up to 68 connections waited for row locks in `save`, beside `depose` and `report_usage`, and gateways logged
1,787 lock timeouts. No load on one machine showed that, and [the earlier rule](locks-and-commits.md) had not prevented it.

## Making it happen

`benchmarks/store_locks.py` runs the product's saver and store code as 36 gateways, on three replicas with quorum commit. Some gateways stop beating
but go on saving, and the others depose them and claim their runs. It samples `pg_blocking_pids` ten times a second.

| Load on 9f26cc19 | Connections waiting for a lock: mean, most |
|---|---|
| 200 runs each, a gateway falls silent every 1.5 s, `commit_delay` of 30 ms | 0.4, 9 |
| 350 runs each, every 0.6 s, 100 ms | 2.0, 16 |
| 350 runs each, 18 gateways silent for 4 s in 10, the log held back from the replicas for 300 ms at a time | 4.9 to 8.9, **35 to 49** |

Lock timeouts were rare here: 16 in one run of four, on a very busy machine, and none in the others. So this shows the chain, and not its full size.

## The chain

1. A gateway that is deposed but alive goes on saving. Each save holds its runs' rows until a replica has the commit.
2. `depose` held that gateway's row, and then locked all runs of all lost gateways in order, waiting for those saves. Every other deposer waited for the gateway's row.
3. Claims and sweeps also held their runs until a replica answered. A save that met one such run waited with its other runs locked, and other saves waited for those.
4. By the source, a lock timeout undid the whole deposal, closed the connection and began a search for the primary, which loads the primary more.

Reports of usage were a queue of their own: one advisory lock for all gateways, held while each report's lines were worked through.

## The rules

| Rule | Why it is safe |
|---|---|
| A save skips a run that is locked, and says so. The saver tries that run again in 20 ms, with a later write. | That run's later rows stay behind it. A writer still holds the lock, so a takeover comes wholly before or after. |
| A deposal changes only the gateway's row. A run notes its owner's term when it is claimed, and a save is fenced if that term has passed. | Terms only rise, so a fenced attempt stays fenced even if its gateway returns before the run is queued. |
| A sweep skips locked runs, and a fenced save takes no lock unless it has an outcome to add. | The next sweep gets them, and the old owner cannot keep one locked. |
| Any statement that a barrier follows commits without waiting. It had been a choice at each statement. | Nothing is believed before the barrier. |
| Reports of usage share no lock. Two charges for one try meet at its row, sums are added last and in order, and only bids for one team's budget take turns. | A try that is both open and charged counts as charged. |
| A lock timeout keeps its connection, if a barrier then succeeds on it. | A primary that is cut off fails that barrier. |

| Defaults of the load, on four cores of a busy machine | Waiting: mean | Most | Other gateways' saves, ms: median | p99 |
|---|---|---|---|---|
| 9f26cc19, three runs | 5.7, 6.8, 8.9 | 49, 35, 49 | 408, 393, 407 | 860, 824, 961 |
| The same, when the machine was much busier | 4.9 | 44 | 741 | 2,830 |
| The rules on barriers and timeouts alone | 4.0 | 35 | 455 | 870 |
| All rules, with deposals on the saves' connections, three runs | 0.1 | 7, 5, 14 | 505, 475, 479 | 1,069, 873, 1,036 |
| **All rules, with deposals on the connections of claims,** two runs | **0.1** | **5, 5** | 440, 420 | 989, 1,103 |

What still waits is a report of usage, for a moment, at a sum's row. Saves are no faster in this load, and a little slower, since nearly all their time is the
held-back commit and the wait for one of three connections. The gain is that a wait can no longer spread. It has not been run on many machines.

## What was not chosen

| Option | Why not |
|---|---|
| Skip locked runs in the sweep, with no terms | With slow commits a busy run is nearly always locked by its own saves, so its deposed owner would keep it. |
| Fence a save whose owner is not live | The owner's next beat would unfence it, and leave a gap in the record. |
| Saves commit at once too, with a barrier after | Another commit for each save, which is most of the primary's work. A lock held for good would still stop the group. |
| An advisory lock for each try | Thousands in one report after a stall, which can fill the server's table of locks. |
| Two more connections for followers and deposals | The store would have room for 38 gateways, not 44. Lanes of their own on the present pools do it. |

Putting deposals on the saves' pool was a mistake, which the table shows: the saver had closed a write's group before it found no connection free.

Restarting, releasing or cancelling several runs still locks them in order, and may wait. Those runs' attempts are ending, and no other run's save waits with them.

## A try at breaking it

A model that had not written this read it, and ran faults against it on a very busy machine.

| Found | Mended by |
|---|---|
| Three statements that waited for one locked run kept all of their pool's connections, so that gateway could depose nobody. The lock may be a paused gateway's, which its deposal frees. | After a lock timeout, a statement gives its connection to the next lane, and keeps its own lane's turn. |
| A postponed draft could share its next write, and then went whole however large it was. | A write of over 16 MiB always goes in pieces. |
| `lookahead chaos` could not stage `usurp:gateway`. It stalled beats by locking `gateways`, which saves now read. Two of its planted bugs no longer fitted the code. | Its lock admits readers, and a sweep takes a weak lock by which it is stalled. The bugs were planted anew. |

One store took about 19,000 saves in four runs, beside other writes and reads, while its statements were cancelled and ended at random, its settings reloaded, its runs
locked and its only replica stopped 24 times. Nothing begun without a replica was confirmed before that returned, and no row was lost or out of order.

psycopg's pipeline would not do in place of `store.link`: each `execute` sends its statement and may return to the event loop, and each `sync` waits for the answers.

## Sums in stripes

At 160,000 scripts an hour on real machines, 376 of the primary's 433 lock timeouts were in `report_usage`. Gateways add to the same few rows of `usage` and
`spending`, and a statement that leaves with others gives up after 20 ms. Now each sum has stripes. A report takes the first that no other report holds, by an advisory
lock that it only tries for, and readers add the stripes up. A report is still one transaction, so a budget sees its spending and its released grant together.

| 24 connections report 12 lines of one team, on two busy cores, with a lock timeout of 20 ms | Timeouts in 960, two runs |
|---|---|
| One row for a sum | 52, 47 |
| **Stripes.** It used 20 and 13 of them, and the totals were exact. | **7, 5** |

What those few met was not traced. It may be the lock by which a table grows. Rows for each life of a gateway were not chosen: they would multiply both tables,
and their spares, by the gateways and their restarts. Bids for one team's budget still take turns, as they must, and two charges for one try still meet at its row.

Sixteen timeouts were of gateways that judged a parked run's outcome. They wait only for that run's row, and skipping it would delay the run by 2 s, so that stays.
