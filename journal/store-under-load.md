# Absent replicas, connections and a long queue

Three limits of the store showed only under a large load. Each figure is from one run, on a 32-core machine that other work kept
at a load of 25 to 60. The "before" figures are those that a model measured at `e5b1c4a`, on another machine.

| | Before | After |
|---|---|---|
| A replica that missed log | 1.6 GB: a copy of the whole store | 2.7 GB: ready in 15.2 s, with no copy |
| The primary's extra CPU for about 99,000 queued runs, 8 gateways | 2.6 cores | none: 0.63 cores against 0.71 with 1,500 queued |
| Connections after a failover, 46 gateways | all 500 | 472, and none refused |

Ten minutes at 160,000 scripts an hour are 20 GB of log. At the rate above, start-up included, that is 115 s. It was not run, for want of disk.

## Keeping the log

| Option | Result |
|---|---|
| A `wal_keep_size` of 32 GB | Every cluster would keep that much for ever. Not built. |
| Patroni's slots | Standbys would stream through them, and with `hot_standby_feedback` an absent one would hold back vacuum. Not built. |
| Temporary slots, which Patroni leaves alone | They end with their session, or at any error in it. Not built. |
| **Slots as bookmarks, on every replica** | Nothing streams through them, and a new primary has them already. Patroni drops slots that it does not know, so its shared settings get `ignore_slots`. |

A starting replica still reads its whole disk before it may vote. It streams meanwhile, so commits do not wait for that.
A periodic check no longer starts while the last one is going. The archive has no slot.

## The queue

Counters in a table were the plan. They would make every submit and claim of a line wait for one row, or need a table of deltas that
backups and restores must keep true. But dealing turns never needs a line's whole length, only whether it is longer than the runs
that are going. So the query skips from line to line in the index, and stops counting there. It costs a few probes for each line,
so a queue of very many different programs is dearer than before. That case was not measured.

## Connections

Each kind of work had its own, over 25 in all by now. They share pools, and a gateway has 11 at most: notices 1, heartbeat 1, saves 3,
other work that runs wait on 3, sealing 1, and the rest 2. So 44 gateways always fit in 500, and 46 did in the run above.
`max_connections` stays, since a standby must never have less than its primary, and a rolling upgrade could break that.

My first version let a lane that was done empty the shared pool, and the web page gave 503 from then on. The load found that, and the tests had not.

## Not done: fewer rows for a stream

A script sees a part only once it is saved, so each part that is joined to the next is seen later. Sealing removes the rows soon
after the run ends, which leaves their cost in log.
