# Carrying the load

The figures that stand are in [load-figures.md](load-figures.md). This is how they were reached. Tag `baseline` was never run
on real machines. The first load there was on `740ee07`, which has everything of `baseline` that is changed below.

## What we could get

The plan was 300 runner machines. That many could not be had: two tries got none, and in two more, some never started. So the 300
runners share 38 machines of 8 cores. That pools local work better than 300 small machines would, so it may flatter scripts
that compute. Counting first had already ruled out 300 machines of one core: the mix has about 12 s of local work a script,
or 137 cores at this rate, before any shadow.

`crunch` took 1.57 s for each stated second there, hence `--work 0.64`. With `--work 1` the speedup would be lower.

## Start cheaply: the same calls a second, a quarter of the time

At scale 0.25 with a quarter of the slots, gateways and the store see the same calls a second as at scale 1, and a run takes
five minutes instead of fifteen. Every variant was run that way, on 86 cores.

| Step | Submit to first call: median, p99 | Where |
|---|---|---|
| `740ee07` | 0.36 s, 2.3 s | Machines, scale 0.25 |
| The workloads' tools import httpx at top level | 0.13 s, 0.55 s | The same, with a fuller quota |
| The same change alone | 0.305 s to 0.102 s in the median | One machine, 12 runs |

We guessed that new runs were waiting for seats. A profile showed 0.3 s of `import httpx` in every script. Our copy of the
workloads' tools had moved that import into an `else`, to speed up the checker's replay, and only unconditional imports are
warm. The original has it at the top, so it went back. The replay now pays instead, and that saturated the generators'
machines at four times the load. Preloading conditional imports was the other fix. We left it: a script could then see a
library that it never imported. Users with such an import still pay the 0.3 s.

## The meter was wrong

`bench` said that a runner machine used 0.3 to 1 core while the kernel said 2.9. The warm interpreter ignored `SIGCHLD`, so the
kernel threw away the CPU time of every script that ended. It now waits for them. Afterwards the meter said 165 cores, and the
kernels 171. Runner CPU from before `0cf7a7c` is too low.

## What saturates

| Load | The busiest part |
|---|---|
| 1,100 calls a second, six gateways of 1 core | The gateways' machines, at 75%, of which the gateway was 43 points and the rest mostly tunnels. Saves: p99 106 to 140 ms. |
| The same, gateways of 2 cores | Nothing. Saves: median 10 ms, p99 83 ms. |
| 7,000 to 8,300 results a second, 16 gateways | The primary. Of 3,068 samples of the 32 writing sessions, 829 waited for a standby, 536 for the log's lock and 199 to extend a table; 143 were computing. The generator was up to 41 s late. |

A gateway costs 2.5 ms a call at 200 calls a second, but one carried 810 a second: writes and sends batch by themselves as
the load rises. So we did not add a delay to batch them, which would have cost the chains time.

We expected the slow saves to be a gateway's collections. But of 147 half-seconds with a save over 50 ms, 65 had one at several
gateways, and 17 at all six, in a sample of a quarter of the runs. The primary's machine also lost 0.18 of a core to its host. The
likely cause is [below](#slow-saves-at-all-gateways-together).

A call saved 4.5 to 5 rows, and the checker's trace on stderr was among them.

## The second round had one machine

No separate machines were available. So all that follows, up to the failover, is from one shared machine. It
passes both targets with the *old* code too, so it shows what got cheaper, and not that the real machines' two misses (83 ms, and
8,300 a second) were closed. [Later rounds](#the-third-round-whose-figures-were-lost) were on real machines again.

## Slow saves at all gateways together

The suspects were checkpoints, vacuum, large batches and the log's files. A probe with no gateway in it committed 6 KB 400 times a
second, and noted each commit's place in the log and what the server waited for. In the first run, all 11 commits over 25 ms were at
the edge of a 16 MB file, in `WALInitWrite` and `WALInitSync`, and then in `SyncRep` while the standby made its own. Old files are reused
only after `wal_keep_size` and a checkpoint, and the load on real machines was a new cluster's first minutes.

| Option | Slowest commit at an edge, median (two runs) | Median commit | |
|---|---|---|---|
| 16 MB files | 28, 30 ms | 1.8 to 2.2 ms | |
| 4 MB | 14, 14 ms | 2.1 to 2.2 ms | |
| **2 MB** | 11, 12 ms | 1.9 to 2.3 ms | Chosen, with `min_wal_size` at 1 GB so that files are reused. |
| 1 MB | 7, 10 ms | 2.0 to 2.3 ms | Twice the edges, for little. |
| `wal_init_zero = off` | 7 ms (one run) | 2.6 to 3.7 ms | Every commit also syncs the file system's journal. |
| The store's node makes the next files itself | Not run | | [Written](log-files/segments.py), and dropped. |

The last looked best. But PostgreSQL checks that a name is free and then renames onto it, under a lock that we cannot take. If our
file came in between and was opened, the rename would drop a log that had been written to.

On this disk, other work caused stalls of 100 ms under every option, so the p99 of a 25 s run says little.

## Fewer transactions

Each trail entry and each piece of output began a transaction, and the run's result then queued behind it. Four changes:

- Rows that nobody waits for are held up to 0.1 s, joined, and sent with the run's next write. A call that prints saves at most a result, a trail row and an output row, and
  now and then a timeline row. The trail is acknowledged only when the script waits for it.
- Any of three connections takes the next write. Before, a run was tied to one of two, behind whatever was large there.
- Arrays are packed by us. psycopg's adapter was about half of a write's CPU.
- Rows up to 8 KB stay out of TOAST, and small ones are deflated with a small window (25 µs instead of 56 µs for 1,200 bytes).

`benchmarks/gateway_load.py`, old (`a65c2db`) and new in turn:

| Load | | Old | New |
|---|---|---|---|
| 1,100 results a second, 6 gateways, three runs | Save, p99 | 19, 21, 21 ms | 17, 12, 18 ms |
| | Gateway, µs a call | 1,155, 987, 924 | 1,028, 891, 1,004 |
| | Primary, µs a call | 607, 520, 476 | 477, 426, 469 |
| 3,000 chains, 8 gateways, one run | Results a second | 10,496 | 10,940 |
| | Save, p99 | 61 ms | 46 ms |
| | Gateway and primary, µs a call | 559, 210 | 510, 184 |
| 500 chains, one gateway, one run | Results a second; save, p99 | 1,763; 123 ms | 1,798; 64 ms |

That is less than we hoped: about a tenth of the CPU. Group commit already batched well under load, and the gateway's profile is flat,
with 70% in the interpreter and no function of ours above 6%. One row for a run's whole batch was not built, since the primary is at 2 cores for
11,000 a second.

The first version always left 5 ms between a busy gateway's writes. It cut the primary's CPU at 1,100 a second from 600 to 330 µs a call, but
raised the p99 from 17 and 21 ms to 29 ms in its one undisturbed run (`f512ebd`). Two more runs, while other work filled every core, gave 576 and 192 ms, and the old code 100 ms.
The gap now applies only above 200 writes a second. That still bounds what 16 gateways can ask of a primary.

## A full gateway

At first it took only as many runs as would keep its thread 85% busy ([since changed](#the-third-round-whose-figures-were-lost)). The rest wait in the queue for any gateway. We did not move live
runs: a move is a resume, which repeats local work and can park a run, and runs end within minutes anyway. Answering a submit with 503
was the other way, but a client then avoids that gateway for a minute. The cost shows in bursts: when 3,000 chains arrive at 400 a second and fill eight
gateways, the slowest 1% start after 3.3 s, against 0.1 s before.

A run that was queued is followed at one gateway and hosted at another, and each change in its output cost the first a read. Those
reads are now limited to 100 a second, or passing runs on would have been no relief.

## Against `baseline`

One machine, six cores, in turn, twice each: `bench --rate 3600 --scale 0.2 --work 0 --quota 90 --warm-up 40 --seconds 100 --baseline estimate`.
All 131 runs were right each time, and no needed call waited. Each side used its own copy of the workloads' tools.

| | `baseline` | `1513869` |
|---|---|---|
| Median speedup | 3.96x, 3.92x | 4.57x, 4.56x |
| Worst 1% | 0.975x, 0.974x | 0.975x, 0.973x |
| Extra model time | 3.4%, 3.8% | 5.7%, 5.2% |
| Submit to first call, median | 0.29, 0.30 s | 0.13, 0.13 s |
| Save, p99 | 25, 29 ms | 23, 30 ms |
| CPU for a run: gateways; stores | 0.38, 0.40 s; 0.56, 0.58 s | 0.33, 0.34 s; 0.44, 0.44 s |

The runners' CPU cannot be compared, because of the meter's fault at `baseline`.

## Does the failover show in the worst 1%?

No, so the leaderless store was not built. The design feared a stall of 20 s. With the primary's machine dying silently at
peak, calls were flowing again in the next sample of the metrics, 5 s later, and the runs that were live lost a median of
0.1 s and at most 11 s. The p99 wait was 109.4 s with all three failures and 109.8 s without, at a scale where a stall weighs four times as much.
The estimated worst 1% of the speedup fell from 0.94x to 0.92x under all three together.

A gateway's death costs more than the primary's. Its sixth of the quota is locked for a minute, which leaves little for
guesses, and one later run lost 43 s. It also parked one run.

## A fuller quota

We expected the median to fall to about 3x at 93%, because empty seats keep some 5% of the slots idle: about 1,020 of 1,075
were in use while over 1,000 guesses waited. It was 4.8x. Certain calls go first, and the oldest run's first among those, so
the doubtful guesses take the loss: extra model time fell from 6% to 2%, and `screening` from 8.1x to 4.8x. The waiting guesses
were still growing when the run ended, so we thought that a longer run, or 95%, might give less. On one machine, with 297 slots, 95.1% gave
4.76x. A first try that came to only 93.7%, on busier cores, gave 4.69x.

## A gateway's memory

In the 30-minute soak, two gateways grew by 25 MB, or 17 KB a run. A census showed no growth in live objects, but ended
sessions in cycles. With the thresholds (2000, 5, 1000), we estimate one full collection in 16,000 runs. With 50 for the last,
memory levelled off after about 1,400 runs, and the saves' p99 was 21 ms on one machine. Breaking the cycles would be cleaner,
but there are several, and the next one added would bring the growth back.

## Restart storms

On 8 cores, 2,000 scripts that restart at once starve their runners' heartbeats. On 272 cores, 1,827 restarted with no storm.
[restart-storms.md](restart-storms.md) has what was done about it.

## Clocks

The virtual machines' clocks were up to 0.19 s apart after 45 minutes. The checker
allows 0.1 s, and failed 27 runs on the three worst simulator machines, for their times alone. We measured the offsets, and
did not widen the limit.

Estimating each run's offset would not do: clocks drift within a run, and a resume changes machines. The check is now causal. A result
must come with the random id of its answer, and a side effect with the script's own reading of its clock, which no early sender can know.
Keeping the stamp in a global that every call wrote, with the id, cost `deep_research` about a fifth more CPU, since the shadow interprets
that code on each pass. Only side effects write it now.

## The third round, whose figures were lost

It ran on real machines. All that is left is in its commits' messages, so no change has a before and after from those machines.

| Commit | What was seen | Change |
|---|---|---|
| `7f9ef86` | Most of the slowest 1% of saves were a gateway's collections, after all. Python collects when objects made outnumber objects freed. Under a steady load they balance, so the young generation grew to hold every call in flight. | Collect by the clock: the young every 0.1 s, and everything at most 0.2% of the time. This replaces the thresholds [above](#a-gateways-memory). |
| `0cfbf2f` | One collection in the simulator held every call for a second, and was timed as the cluster's delay. | The simulator does the same. |
| `254f51f` | urllib asks for a new connection for each call. The gateway closed first, so its machine kept each port for a minute, and at 1,000 calls a second `connect()` took most of its time. | A server that announces a close is left to close first. |
| `3d6c06c` | A share of a core overstates a run's cost, because work batches as load rises. New runs queued for seconds at gateways that could have served them with 30 ms added to a call. | A gateway is full when its timers are 10 ms late. |
| `ac73ab5` | With 300 runners and no load, beats took 0.15 of each gateway's core. | A runner skips every other beat to a gateway that has nothing on it. |
| `5795268` | With commits of a second, sixteen gateways lined up for the shares' lock for longer than a lease. | After 0.5 s a beat renews the lease and takes no more share. |
| `70bf228` | A guess that only waited in the gateway's queue counted as time saved, so under overload a script earned passes without end: 5.3 s of CPU a script, against 0.5 s in order. | The gateway says how long each call ran early, and the shadow rests while its sure calls find no room. The same load on one machine later gave 1.2 s, against 0.4 s. |
| `23027b4` | A gateway's death parked runs whose side effect had never left. | The runner's go-ahead, in [ownership.md](ownership.md). A few slots of a lost share also wait for calls far longer than any before. |

## The fourth round

One cluster had 132 cores, and 172 at the end. Its cores ran `crunch` in 0.44 s, against 1.57 s in the first round, and
its tunnels were quicker. **So the better figures are not the code's doing alone**, and the old code was not run beside it.

| | First round | Now |
|---|---|---|
| Save, median and p99 | 10 ms, 83 ms | 5.5 ms, 23 ms |
| Results a second, 16 gateways | 7,000 to 8,300, on a primary of 4 cores | 10,390, on one of 8 |
| Worst 1% with three failures, estimated | 0.92x, at a quarter of real latencies | 0.98x, at real ones |
| Median speedup with local work, estimated | 5.8x | 5.7x |
| Extra model time | 8% | 11% |
| Memory for a live script, with the warm interpreters | 44 MB | 55 MB |
| Runs parked by a gateway's death | 1, at a quarter of real latencies | 11 |

The first round also ran the sequential half, which gave 6.0x and 0.999x where the estimate gave 5.8x and 0.993x. That half takes longer than the
other, so this round left it out. To spare 100 cores, only a quarter of the scripts did their local work. The runners were still too few: they used 79 of 96 cores,
and runs are placed by count, so some machines were full for most of the load. With a tenth of them dead and work being repeated, the
median with local work fell to 3.9x for the runs that arrived then, and without it to 5.7x.

The second load began 500 s after the first, so the first's longest runs ended beside it, and had ended or nearly so by the first failure. The vacuum's new
setting was put in between, with `ALTER SYSTEM`. The old 0.92x to 0.94x was probably the method: the calm load had it too, and a fixed delay weighs four times as much at that scale.

The memory is 1.9 MB private for a script's keeper, 8.4 for the script, 7.4 for its agent, 13.6 for its snapshot, and about 1 for passes. The first
round's 31 MB was counted another way, and what grew was not looked for.

The slowest commits were [a vacuum's doing](saving.md#a-vacuum-after-a-checkpoint). At 10,000 a second, of 14,400 samples of the writing sessions, 3,371 waited for
a standby, 1,316 for the log, and 373 were computing. The rest were mostly idle. Saves stalled for 1.0 s two or three times in each of those loads, with
nothing in the primary's log. That is not explained.
