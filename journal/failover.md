# Failing over in seconds rather than 20

**Problem.** Patroni fails over when its leader key expires, and the key's `ttl` cannot go below 20 s. Every script
waits for a save before it sees a result, so a dead primary stops them all for that long.

All figures are from `benchmarks/failover.py`: one 32-core machine with a load average of 20 to 60 from other work, a
network namespace for each node, TLS, PostgreSQL 15. They are the median seconds from the fault to a commit on the new
primary.

| The primary is | Key expires (`--rival expiry`, 3 tries) | Key taken, polling at 5 Hz (3) | Key taken, held polls (5; kept) |
|---|---|---|---|
| killed | 20.1 | 0.8 | 0.9 |
| frozen | 22.1 | 2.7 | 3.1 |
| frozen with an etcd member | 24.1 | 3.0 | 3.3 |
| cut off | 23.3 | 2.8 | 4.2 |
| cut off from the standbys only | none in 45 | 2.7 | 3.4 |

The last row was a surprise. A primary that still reaches etcd renews its key for ever while it can commit nothing, so
Patroni alone never recovers. Only the standbys can tell.

## Take the key; do not release it

The first plan was to delete the key. From Patroni's source: its leader race then asks the dead primary's REST API, with a
2 s timeout, and compares log lengths without their timelines. So the standby that is ahead writes its own name into the key
instead. Patroni sees that it has the lock and promotes, and the other follows. Deleting was not measured.

## The wrong guess: that quorum commit makes this safe

It does not. If the old primary is alive, the third replica goes on acknowledging its commits until its own Patroni
notices the new leader. A commit acknowledged in that gap is on two replicas, and not on the one being promoted. The 20 s
had been doing the fencing.

To show it, the benchmark silences only the primary's gate port, so that it is taken for dead while it commits.

| | Failovers | Acknowledged | Lost |
|---|---|---|---|
| Take the key, then promote (`--rival no-vote --only suspected`) | 8 | 16,484 | **1** |
| Take the key, hold a vote, then promote (all six faults, 5 of them this one) | 30 | 51,113 | 0 |

So Patroni's `pre_promote` hook holds a vote. A replica answers only when it has stopped streaming from the old primary
and replayed all that it has; the candidate goes on only if it is not behind. Then a wrong suspicion costs a stall and
nothing else, and the timeout can be short. One loss in eight is thin evidence for the size of the risk, but enough for its
existence.

`synchronous_standby_names` is a fixed `ANY 1` of all three, not Patroni's quorum mode. That mode keeps the list of voters
in etcd, which would make commits depend on etcd's disks too.

## What watching costs

Asking each peer five times a second, with a query for each answer, kept an idle default cluster at 0.66 cores, a third
of a small machine. Now a node holds each poll for 0.8 s while all is well, so a killed process is still seen at once, by
its closed connection; and etcd's heartbeat is 200 ms rather than 50, on two threads. Idle: 0.36 cores. The price is the
last column above: the silence allowed went from 2 s to 2.5 s. That run also had the heaviest other load.

## As a script sees it

A script printing every 50 ms through a gateway, on loopback, with no restart of the run: the longest gap in its output
was 0.72 to 0.98 s with the primary killed, and 3.5 to 3.7 s with it frozen (three tries each). That is about one model
call. The leaderless rival to PostgreSQL has not been built.

One run once stalled for 30 s after the primary of an existing PostgreSQL had been frozen. Twelve more such freezes under four runs, half of them brief, did not repeat that:
the longest gap was 5.6 s. Its cause is not known.

## On separate machines

Under 40,000 scripts an hour, the primary's machine was cut off and lost power. The slowest save took 3.8 s, and no run was restarted for it.

## Two things that Patroni took amiss

Both come from starting the server ourselves, at the gate, and handing it to Patroni afterwards.

**The password.** It was in `PGPASSWORD`, which the server inherited. A standby then lists a masked password for its connection, Patroni compares that with the real one,
and finds a change. So each standby's settings were rewritten and reloaded every second, with two lines of log. Nothing failed, so no test
saw it; a look at the logs under load did. The password is now in a file.

**The start time.** Patroni disowns a server whose pid file is over 3 s off the process's start time. On a busy machine a standby was slow to
start, and came out 3.1 s off. Patroni then tried for ever to start a second server, and the replica never became ready, though it was streaming. A step of the clock while a
replica waits at the gate would do the same. The node now writes the kernel's time into that file before it starts Patroni. Restarting
the server was the other way, but a slow machine could be slow every time.

## The times as shipped

A primary is replaced once it has been unreachable for 1.5 s, or for 1 s if its zone's etcd member has gone too, or silent for 2.5 s. It gives way if its disk hangs for 15 s.
A replica that was away catches up from up to 32 GB of kept log. One whose disk is full as the store starts frees a reserve of 32 MB. If it still cannot start, the others go on without it, unless its log is ahead of theirs.
