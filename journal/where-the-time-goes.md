# Where the time goes at 9f26cc19

The questions, written before any machine was started: where does a script's wait go at Larkspur's load? At what rate do finished runs stop following
arrivals? Does the cluster still collapse?

**It carries Larkspur's load at 5.5x, but only on 36 gateways. It tops out near 60,000 scripts an hour, and three minutes at the target's rate wreck it, with no fault.**

Each load ran once, on virtual machines of 8 cores in three zones, about 2 ms apart. Scripts are the twelve workloads on the realistic profile, at real latencies,
under a quota that is not cancellable. Traffic went through tunnels that use the machines' cores, and their speeds differed by up to two times.
The judge passed every run that it saw end: 1,151, 7,354 and 3,532. Only A's first 250 s were kept.

| Load | Scripts an hour | Local work | Gateways | Runners, on 360 cores | Slots | Outcome |
|---|---|---|---|---|---|---|
| A | 40,000 | yes | 12 | 300 | 5,000 | Gateways full, at 1.3 s of CPU a script. It took about 28,000 an hour, and 612 were queued after 4 minutes. |
| B | 40,000 | yes | 36 | 300 | 5,000 | Steady, with needed calls filling 83% of the quota |
| C | 60,000, with 160,000 for 180 s | none | 36 | 1,000 | 20,000 | Collapse |

## A script's wait, in load B

These are the 3,318 runs that arrived from 120 s to 420 s. A run has 95 calls and 10 s of local work, on average.

| Seconds | Median | 90% | 99% | Mean |
|---|---|---|---|---|
| In order: its calls' latencies and its local work | 400 | 477 | 622 | 405 |
| **The limit:** every branch foreseen, endless quota, side effects and local work in order | 54 | 327 | 433 | 106 |
| **Its wait** | **75** | **212** | **448** | **110** |
| From submit to the first call | 0.3 | 0.7 | 1.8 | 0.4 |
| Computing between calls, or waiting for a core | 0.2 | 6.1 | 16 | 1.7 |
| Calls on their way out | 0.4 | 3.3 | 8.4 | 1.2 |
| At the server: calls that started only once needed | 30 | 105 | 380 | 52 |
| At the server: the rest of early calls | 33 | 87 | 151 | 42 |
| At the server: side effects | 0.4 | 21 | 36 | 4.4 |
| Results on their way back: saving, relaying and reading them | 6.3 | 15 | 31 | 8.0 |
| From the last result to the client | 0.2 | 0.4 | 1.0 | 0.3 |

The median speedup is **5.5x, for a limit of 7.4x. The worst 1% get 0.94x,** and the worst run 0.90x. Extra model time is 7%. The limit is not strict: the runtime
beats it where it guesses a read or spreads local work over cores, as in `code_repair`.

- **The last ones** are chains, which have more work in order. The worst 1% are all `react_chain`, which loses 22 s on its calls' way out and back, against about 4 s on one machine.
  A call that is not early takes 0.17 s longer than its server at the median, and 1.2 s at p99. A save takes 0.04 s and 0.49 s.
- **No machine made a tail.** By runner machine, the median wait over the limit was 1.07 at best, 1.11 in the middle, 1.24 at 90% and 1.32 at worst.
- **Guesses that found no slot** and so became needed calls took 12 s of a run, in a sample of a fifth. Meanwhile 500 of the 5,000 slots stood idle, and 1,200 guesses waited.
- **Farthest from their limit** are `screening` (5.5x of 16x), `ticket_triage` (8.7x of 14.5x) and `tree_of_thought` (5.1x of 8.7x).
- 5 of 62,848 sampled calls waited behind a guess.

| Machines in B | Computing, of their cores | Taken by their host | Idle | Disk busy | Sent, each | CPU for a script |
|---|---|---|---|---|---|---|
| 45 of runners | 60% | 7% | 33%, waiting for calls | 0% | 2.6 MB/s | 19 s, of which 10 are its own work |
| 36 gateway processes, of one core each | 66% | | 34% | 1% | 1.6 MB/s | **2.1 s** |
| The primary | About 65% | | | 20%, over the three replicas | | **0.45 s,** 510 transactions and 0.8 MB of log |
| 2 of simulators | 74% | 5% | 21% | 0% | 19 MB/s | |

The simulators were nearly full, so part of the way back may be theirs. In a gateway's profile, parsing stream events takes 16% to 31%, runners' messages 6% to 9%,
TLS handshakes 5% to 8%, and collections 3% to 6%. Runners may have had `PYTHONUNBUFFERED` set, which multiplies those messages. A script costs a gateway less when it is fuller. A replay of real scripts' messages at one gateway gives similar costs on one machine.

## The collapse, in load C

The quota would allow about 190,000 scripts an hour. Runners' machines were over half idle throughout.

| Seconds | Arrived an hour | Finished an hour, as clients saw it | Running; queued, at the span's end | Gateways ready |
|---|---|---|---|---|
| 140 to 210 | 59,000 | 50,000, and still rising | 1,612; 121 | 35 or 36, at 0.84 of a core |
| 210 to 300 | 162,000 | 34,000 | 2,376; 2,232 | 33 to 36 |
| 300 to 390 | 160,000 | 20,000 | 5,103; 3,199 | 35 or 36 |
| 390 to 600 | 60,000 | 3,100 | 10,901; 1,258 | 16 to 36 |
| 600 to 780 | 60,000 | 900 | 11,933; 6,099 | 12 to 36 |
| 780 to 940 | none | 700 | About 13,500; 500 | 13 to 31 |

It had not recovered when it was stopped. The gateways' own counters gave up to 11,000 an hour near the end, so waiting clients were starved too.

- **The queue drained into running as throughput fell.** Waiting guesses reached 55,000, a gateway 2.2 GB, and runners' machines 29 of 32 GB.
- **Slowness was taken for death.** The logs have 24,775 runners given up, 317 live gateways deposed and 6,600 scripts restarted. The store failed over once, at 480 s.
- **Locks piled up.** Up to 68 sessions waited for row locks in `save`, beside `depose` and the advisory lock of `report_usage`. Gateways logged 1,787 lock timeouts. One machine has not shown these.
- After the collapse, handshakes took 14% of a gateway, and the event loop itself 34%.

The hosts took more CPU from the stores' and generators' machines late in the load. No zone was lost, since the cluster had already collapsed.

## The machines

B took 3 machines for the store, 9 for gateways, 45 for runners, 2 for 14 simulators and 1 for two generators, with seeds 0 and 1. C added 4 and 2. All three loads took 320 core-hours.
Each simulator had `--output seeded --hang-up never --tls --tokens-per-second 60`. Chains take about 8 minutes to end. The store's folders grew to 15 GB.

## What follows from it

| Finding | Kind | So |
|---|---|---|
| Gateways fill first, at 1.3 to 2.1 s of CPU for a script, where the promises need about 0.02 s | Busy machines | Give each less to do: stop parsing every event, let runners send streams, and then move each script's session to its runner. |
| Past that point, slowness is taken for death and live runs have no bound | Coordination | Admit work by permit, keep liveness apart from load, and end the store's lock queues. |
| A call's way back takes 8 s of a run, and guesses that find no slot 12 s | Waiting | Fewer commits to wait for, and spare slots pooled across gateways. |
| The slowest machine's runs took 1.32 times their limit, and the middle one's 1.11 | No tail | Nothing to spread or repeat. |

## With sessions at runners, on one machine

**At a light load, a script costs gateways and relays 1.2 s where it cost gateways 2.2 s, and is no faster. No gain in capacity is shown, and a lost zone cost more.**

The release and `6c337e28` ran in turn, three times each, on 32 cores that ran nothing else. That commit is from before runners preferred the relays of their own zone.

### A light load

`lookahead bench --profile realistic --not-cancellable --baseline estimate --work 0 --scale 0.25 --rate 2000 --seconds 80 --quota 400 --simulators 2` had 14 cores.
Its 34 runs were of ten workloads, and all were right. In the last run of `6c337e28`, the host withheld 983 s of CPU, against 32 s at most in the others.

| | `9f26cc19` | `6c337e28` | Its starved run |
|---|---|---|---|
| Median speedup | 4.66x, 4.74x, 4.76x | 5.03x, 4.68x | 4.01x |
| Worst speedup | 0.96x, 0.97x, 0.97x | 0.97x, 0.97x | 0.92x |
| `react_chain`, the median of three | 0.97x each time | 0.98x, 0.98x | 0.92x |
| Extra model time | 9.7%, 10.1%, 11.5% | 7.2%, 7.2% | 7.5% |
| Gateways' CPU for a script | 2.24, 2.28, 2.19 s | 0.60, 0.60 s | 0.92 s |
| Relays' | | 0.64, 0.63 s | 0.70 s |
| Runners' | 6.4, 5.8, 5.8 s | 6.5, 6.2 s | 9.3 s |
| The store's, over all replicas and without etcd | 1.70, 1.65, 1.60 s | 1.03, 1.04 s | 1.62 s |
| A save, at p99 | 44, 43, 46 ms | 12, 12 ms | 141 ms |
| Added to a call that is not early: median; p99 | Not reported | 26, 24 ms; 114, 128 ms | 91 ms; 495 ms |
| Needed calls that waited for a slot | None | 4, 4 | 1 |

The aims for the added time, 30 ms and 200 ms, are met in the two quiet runs, on samples of about 200 calls and with no network between nodes.
CPU is the whole load's over its runs, so it includes idling for about 165 s. The cluster was new, so many streams were a program's first and went through relays. The quota was ample on purpose.
Two stress loads ran on the other 18 cores, and not the same two for both commits: `goodput.py` beside the release, and the other two beside `6c337e28`.

### Overload

Gateways always had three cores. Stand-in runners now hold the sessions, and share the other cores with twelve relays, the store and the model's server.
The earlier figures are from [another day's runs](overload-only-queues.md#on-a-machine-of-their-own).

| | `9f26cc19`, on nine cores | `23fc76ab`, on nine | `6c337e28`, on nine | Once on 16, or 22 for `collapse.py` |
|---|---|---|---|---|
| `goodput.py 15`: runs a second | 4.0, 6.3, 8.0 | 12.9, 4.6, 10.6 | 4.9, 4.4, 7.9 | 12.7 |
| `goodput.py 30` | 0.9, 1.4, 1.5 | 12.0, 4.9, 4.2 | **0.0, 0.0, 0.0** | 8.3, and 3.9 in the last 10 s |
| The same: live runs at the end | | | 2,326, 2,251, 2,023 | 1,506 |
| `collapse.py`: calls a second after the arrivals, of those before the fault | 55 of 95, 49 of 119, 37 of 146 | 183 of 192, 185 of 185, 188 of 185 | 70 of 69, 22 of 103, 46 of 0 (starved) | 193 of 217 |
| The same: runs finished, of 1,890 | 4, 4, 1 | 288, 295, 298 | **2, 9, 0** | 171 |
| The same: links up at the end | | | 76%, 70%, 69% | All |
| The same: live gateways deposed | 39, 30, 36 | None | None | None |

**`collapse.py` failed all four times,** the last by one point: it needs 90%. No answer in it was wrong. On nine cores the six shared ones were full, and stand-ins ran up to 7 s late, so much of the loss is the rig's.
But more cores did not restore the bound on live runs: at 30 offered they nearly doubled from 40 s to 100 s, with 9,454 guesses waiting and gateways at 2.9 of three cores.
Gateways were at 2.1 to 2.5 cores under 15 offered, so their part of this load is not much cheaper. Neither was profiled.

- Under `collapse.py` on nine cores, stand-ins logged "cannot reach relay4, and will keep trying: timed out", and the like for other relays.
- Two runs of `goodput.py 15` on nine cores had 8 and 4 parks. The first in each began "this side effect failed while lookahead's early calls were at its server".
- Two runs of `collapse.py` had 2 and 3 parks. The first in each was "this side effect was started, and the run was cut off before its outcome was saved", as a lost zone allows.

### A lost zone

`zone_loss.py` ran on nine cores, with room to spare. Each cell has the seconds lost at the median, 90% and 99%. A run that was still stuck counts until the load's end, 60 s after the loss.

| The zone had a run's | Before, once | `6c337e28` | Again | Starved | Once, with no streams |
|---|---|---|---|---|---|
| Gateway alone | 0.6, 16.5, 26.1 | 0.3, **56.6, 66.8** | 0.3, **61.7, 65.0** | 15.4, 69.1, 73.3 | 0.1, 3.4, 7.5 |
| Runner | 9.3, 16.0, 22.1 | 8.7, 17.5, 27.6 | 9.4, 16.1, 20.0 | 14.3, 22.1, 67.5 | 8.9, 15.6, 21.7 |
| Neither | 0.3, 1.7, 2.9 | 0.3, **62.1, 67.6** | 0.7, **60.8, 67.9** | 8.4, 55.6, 66.2 | 0.3, 3.5, 7.2 |

No run parked, but the load ended about when those waits did, so their outcome was not seen. Half of its calls are streams that go through relays, and a needed one that has begun waits 60 s for a silent relay.
Runners chose relays in any zone, so the loss reached runs in all three. Since `c0b02458` they prefer their own zone's, which [ended those waits](a-lost-zone.md).

## With sessions at runners, on 70 machines

These loads ran once each at `79b5ddc4`, in turn on one cluster. [The questions](proof-on-many-machines.md#with-sessions-at-runners) came first.
Three zones, 2 ms apart, had 3 machines of 8 cores for the store, 12 of 6 for 24 gateways and 24 relays, and 45 of 8 for runners. Ten more held 42 simulators and four generators.
Traffic went through tunnels that use the machines' cores. The quota was not cancellable. The judge passed all 11,480 runs that it reached.

### Larkspur's load

40,000 scripts an hour, with local work, on 300 runners and 5,000 slots. Of 1,335 timed runs, 165 long ones had not ended when the load was stopped, all 97 chains among them.
Counted as the slowest, they leave **a median of 6.7x**. The worst 1% was not seen. The table is of the other runs.

| Seconds | Median | 90% | 99% | Mean |
|---|---|---|---|---|
| In order | 393 | 486 | 637 | 404 |
| The limit | 51 | 207 | 365 | 78 |
| **Its wait** | **56** | **138** | **207** | **70** |
| From submit to the first call | 0.2 | 0.3 | 1.5 | 0.2 |
| Computing, or waiting for a core | 0.1 | 5.7 | 12 | 1.5 |
| Calls on their way out | 0.1 | 0.9 | 2.2 | 0.3 |
| At the server | | | | 64 |
| Results on their way back | 3.5 | 5.8 | 8.4 | 3.6 |
| Added to a call that is not early | 0.077 | 0.24 | 0.87 | 0.12 |

### The target

160,000 an hour with no local work, on 1,000 runners and 20,000 slots. **For 230 s nothing queued,** and the rate of finished runs had risen to 139,000 while the long ones were still filling in.
The release had collapsed at that rate on 36 gateways.

| For a script | Larkspur's load | The target | The release, in load B |
|---|---|---|---|
| Gateways' CPU | 0.92 s | 0.50 s | 2.1 s |
| Relays' | 0.52 s | 0.10 s | |
| The three replicas' | 0.31 s | 0.17 s | 0.45 s for the primary alone |
| Runners' | 21 s | 7.7 s | 19 s |
| Transactions | 290 | 150 | 510 |
| Log | 0.5 MB | 0.5 MB, and 1.3 MB once sealing began | 0.8 MB |

Runners' machines computed for 87% of their time at the target, and the simulators' were full. So a call's 0.58 s of added time there is partly theirs.

### A lost zone, which it did not get over

The primary's zone was cut off silently at 234 s, and came back at 357 s.

| Seconds | Finished an hour, by gateways' counts | Running; queued | Guesses waiting | A save |
|---|---|---|---|---|
| 200 to 220 | 138,000 | 3,945; 0 | 2,081 | 0.11 s |
| 240 to 280 | 50,000 | 3,556; 1,946 | 2 | 3.0 s |
| 300 to 340 | 82,000 | 5,276; 1,424 | 10,834 | 0.4 s |
| 380 to 480 | 70,000 | 6,951; 3,315 | 77,358 | 0.7 s |
| 500 to 600 | 98,000 | 4,389; 7,867 | 157 | 1.4 s |

No run parked, and it did not collapse as the release did. But it never caught up.

- **The new primary stayed full.** Its sessions waited for the log, for extending tables and for buffers, of which it had 256 MB on a machine of 32 GB. Counts of runs had read 145 million rows.
- **Live runs nearly doubled meanwhile,** so the permits had not seen the bottleneck.
- **Clients heard of a run's end 20 to 150 s late.** A gateway read one run's end for each commit on a connection, and commits took a second.
- The generators' judges fell behind, and read every run's timeline from that store. So 18,225 runs count as unfinished, many of which had ended. `lookahead bench` now reads a sample, and judges each run that has ended.

### A wrong guess

0.15% of needed calls counted as waiting behind a guess, which looked like a fault of the shares. But they came in steps of 0.25 s, also while the quota was empty, and nearly all in two workloads.
They were side effects that [kept clear of their own run's lookups](busy-pages.md#side-effects). The report now counts those apart.

## After the first fixes, on 93 machines

One load at `42fd80e6`, with [the store's changes](what-a-script-costs-the-primary.md): 160,000 an hour and no local work for 720 s. Runners had 66 machines, so that two zones could carry it, and simulators 8. The rest was as above.
Needed calls filled 81% of the 20,000 slots, and guesses took 12% more model time. So the quota allows about 170,000 an hour, and a backlog drains slowly.
The judge passed all 26,783 runs that ended. 67 parked at a side effect whose relay was in the lost zone. 64 of them went on by themselves once it was back.

| Seconds | What happened | Finished an hour, as clients saw it | Running; queued, at the end | Guesses waiting |
|---|---|---|---|---|
| 123 to 218 | Steady | 143,000 to 155,000 | 3,672; 0 | 6 |
| 250 to 328 | The primary's zone is lost | 93,000 | 4,572; 519 | 24,925 |
| 328 to 406 | On 16 gateways | 147,000 | 5,316; 19 | 26,208 |
| 406 to 512 | The zone is back | 135,000 to 151,000 | 5,745; 120 | 23,605 |
| 512 to 580 | 24 machines' runners are killed, with 2,100 scripts | 116,000 to 120,000 | 6,636; 62 | 63,329 |
| 612 to 719 | Twice the rate | 119,000 to 160,000 | 5,422; 7,208 | 34,336 |

| Seconds of a run's longest stall | Median | 90% | 99% |
|---|---|---|---|
| With no fault | 0.6 | 1.6 | 2.8 |
| At the zone's loss: runs that were moved or restarted | 16 | 34 | 43 |
| The others | 4.3 | 7.1 | 22 |
| At the runners' death: their runs | 19 | 32 | 49 |
| The others | 1.3 | 2.5 | 4.2 |

Those are the runs that had ended before the next fault. A restarted run's stall includes its replay, and the first tries of calls that it made again.

| For a script, while steady | CPU | Aim |
|---|---|---|
| Gateways | 0.33 s | 0.2 s |
| Relays | 0.18 s | |
| The three replicas | 0.11 s | 0.08 s for the primary |
| Runners | 7.0 s | |

It also took 110 transactions and 0.33 MB of log. A call that was not early took 0.18 s longer than its server at the median, and 1.2 s at p99, of which a save was 0.05 s.
Machines computed for 62% of their time at runners, 71% at simulators, 46% at gateways and 58% at the primary, whose disks were busy for 17% on average. Their hosts took 5% to 9% more.

What it showed next:

- **A busy primary was taken for dead.** In the burst its machine was 96% busy, and the store failed over with no fault.
- `report_usage` had 376 lock timeouts once the zone was back, and a long queue cost the primary much of its time.
- The old primary took 157 s to rewind, and 95 s more to catch up.
- While the quota was full, the backlog became live runs and waiting guesses, and not a queue.

## A burst from a steady load, and a zone lost on top of it

The same 93 machines, once, at `7118f76f`. By then [a primary that still sends its log](a-lost-zone.md) was no longer given up, and usage was kept [in stripes](lock-queues.md).
160,000 an hour arrived for 450 s, and as many again from 205 s to 385 s. The primary's zone was cut off at 400 s, for good, while 6,000 runs were queued.
The judge passed all 24,933 runs that had ended by 710 s. 59 parked at a side effect that the loss cut off, and 3,036 were still running.

| Seconds | What happened | Finished an hour, as clients saw it | Running; queued, at the end | Guesses waiting |
|---|---|---|---|---|
| 92 to 198 | Steady, with the long runs still filling in | 134,000 to 142,000 | 3,885; 0 | 5 |
| 230 to 263 | Twice the rate | 139,000 | 5,396; 1,477 | 33,733 |
| 263 to 397 | | **162,000 to 186,000** | 5,659; 6,134 | 50,243 |
| 397 to 461 | The zone is lost | 91,000 | 5,890; 6,605 | 54,813 |
| 461 to 619 | On 16 gateways, with no arrivals | 139,000 to 164,000 | 5,798; **0** | 2,269 |

**The burst only queued.** Until the loss no gateway or runner was given up, no run parked, and the store did not fail over. 42 runs were started again elsewhere, because their runners were slow.
The two primaries logged 23 lock timeouts in all, against 433. The queue then drained with a zone missing. But the primary was not as busy as in the last load, so this does not prove the rule on late primaries.

| Seconds, for the 3,121 runs that arrived from 130 s to 200 s | Median | 90% | 99% | Mean |
|---|---|---|---|---|
| In order | 383 | 456 | 571 | 388 |
| **The limit** | 44 | 365 | 447 | 112 |
| **Its wait** | **58** | **395** | **500** | **117** |
| From submit to the first call | 0.2 | 0.5 | 1.9 | 0.3 |
| Computing, or waiting for a core | 0.1 | 0.2 | 39 | 0.9 |
| Calls on their way out | 0.8 | 10 | 50 | 3.6 |
| At the server | | | | 103 |
| Results on their way back | 5.4 | 20 | 42 | 8.3 |
| From the last result to the client | 0.3 | 0.8 | 2.3 | 0.4 |

The median speedup is **6.7x for a limit of 8.6x,** with 5% to 8% extra model time. The last ones are chains, which lived through the burst and the loss, and got 0.90x at their median.
One of 28,720 sampled calls waited for a slot behind a guess. By runner machine, the median wait over the limit was 1.12 in the middle, 1.53 at 90% and 1.91 at worst, from a few sampled runs on each.

While steady, machines computed for 64% of their time at runners, 51% at gateways, 56% at the primary and 71% at simulators, and their hosts took 4% to 10%. The store's disks were busy for 20%.
A script took 0.37 s of gateways' CPU, 0.24 s of relays', 0.12 s of the three replicas' and 7.8 s of runners', with 140 transactions and 0.36 MB of log.

| Seconds of the longest stall, among runs that had started at once and were live at the loss | Median | 90% | 99% |
|---|---|---|---|
| Moved or restarted | 31 | 52 | 65 |
| The others | 4.3 | 7.0 | 9.7 |

### What stood in the way then

- **The quota.** At this mix 20,000 slots finish 170,000 to 185,000 scripts an hour, so a load of 160,000 has little room to catch up. The slots of lost calls stay held for over a minute, since nobody can see those calls end.
- **A call's way back.** One that is not early takes 0.16 s longer than its server at the median, and 1.9 s at p99, where an idle cluster adds 0.02 s. A save is 0.05 to 0.08 s of that. The rest has not been split between runners, relays, simulators and tunnels. It costs a chain 27 s.
- **A restart.** The runs of a lost zone make their calls in flight again, on a quota that is a third smaller for the moment. We think that this is most of their 31 s, but have not split it.
- **Commits.** Gateways commit about 5,000 times a second here, nearly three times as often for a script as in the replay of one gateway.

## A call's added time and a restart, split on 21 machines

A quarter of Larkspur's fleet ran at `9e71088f` with a quarter of its load, so each runner's machine was as busy. These are 1,300 calls of live chains, from their traces, their timelines and the simulators' logs.

| Milliseconds, median (mean) | A search | A side effect |
|---|---|---|
| From the script to its session | 5 (6) | 5 (6) |
| Until it is sent, which for a side effect includes saving its intent | 8 (13) | 30 (54) |
| To the server and back, which plain Python pays too | 20 (31) | 28 (52) |
| Saving the result | 19 (29) | 24 (41) |
| From the session to the script | 10 (16) | 3 (5) |
| **In all** | **73 (94)** | **113 (158)** |

A model call took 87 (113) ms. **A bare TCP connection between two of these machines took 7 to 11 ms** under that load, since their tunnels share their cores. A save is three such trips in a row:
runner to gateway, gateway to primary, and primary to replica. So about half of the added time is this network. The baseline adds up servers' times alone, and so gives plain Python a network that takes no time.
No one part is worth a redesign, and nothing was changed.

Then the primary's zone was cut off. The 64 restarted runs sent their first call again 5.8 s after the loss at the median, 11.6 s at 90% and 14.9 s at worst. That call then took 9.4, 24 and 30 s at its server.
**None waited for a slot,** so our guess was wrong, at least on a quota that was 80% full. The other runs' longest save was 0.1, 1.5 and 1.9 s.

In 150 runs, each call that counted as waiting behind a guess was a side effect that [waited for its own run's lookups](busy-pages.md#side-effects). There were ten, of 0.2 to 1.0 s.

## The final proof, at 97f7222e

Each load ran once, on a cluster of its own, both at the same time. They took 470 core-hours. [The questions](proof-on-many-machines.md#the-final-proof) came first.
The machines, simulators and quota were as in the loads above. A speedup is the sum of a run's server times and stated local work, over its wait.

### Larkspur's load, on 68 machines

40,000 scripts an hour with local work arrived for 660 s, on 300 runners, 24 gateways and 5,000 slots, of which needed calls filled 82%.
The judge passed all 7,259 runs that ended. None parked or restarted. The 99 that were still running at 900 s had all arrived after 466 s.
The table has **all** 1,691 runs that arrived from 150 s to 300 s.

| Seconds | Median | 90% | 99% | Mean |
|---|---|---|---|---|
| In order | 393 | 464 | 569 | 398 |
| **The limit** | 53 | 317 | 431 | 98 |
| **Its wait** | **52** | **178** | **434** | **84** |
| From submit to the first call | 0.1 | 0.3 | 1.3 | 0.2 |
| Computing, or waiting for a core | 0.1 | 5.1 | 12 | 1.5 |
| Calls on their way out | 0.4 | 3.0 | 9.6 | 1.2 |
| At the server: calls that began once needed | 17 | 92 | 406 | 44 |
| At the server: the rest of early calls | 25 | 50 | 121 | 29 |
| At the server: side effects | 0.5 | 22 | 36 | 4.7 |
| Results on their way back | 2.9 | 4.8 | 8.0 | 3.0 |
| From the last result to the client | 0.2 | 0.2 | 0.3 | 0.2 |

The median speedup is **7.8x, for a limit of 7.6x.** The limit is not strict: it keeps local work in order and guesses no read, and the runtime does both. The release got 5.5x, with other arrivals and on other machines.
The worst 1% get **0.966x,** for an aim of 0.97x, and the worst run 0.94x. Extra model time is 8.7%.

- **The last ones** are chains, which have more work in order. `react_chain` gets 0.98x at its median, and loses 9 s on its calls' way out and back. A call that is not early takes 0.087 s longer than its server, and 1.1 s at p99.
- **Farthest from their limit** are `screening` (8.3x of 16.7x), `ticket_triage` (9.9x of 14.2x) and `tree_of_thought` (5.6x of 8.6x).
- None of 86,178 sampled calls waited for a slot. 87 side effects waited for their own run's lookups.
- In 8 of 54 readings, 100 or more guesses waited. Then **5.1% to 6.6% of the slots stood idle,** for an aim of 3%. We think that those are the slots kept for needed calls, which is why none of them waited.
- By runner machine, the median wait over the limit was 1.05 in the middle, 1.27 at 90% and 1.84 at worst, from about five sampled runs on each.

| Machines | Computing | Taken by their host | Idle, waiting for calls | Disk busy | Sent, each | CPU for a script |
|---|---|---|---|---|---|---|
| 45 of runners | 63% | 5% | 33% | 0% | 1.2 MB/s | 20 s, with its own work |
| 12 of gateways and relays | 30% | 8% | 62% | 0% | 3.3 MB/s | 0.70 s and 0.45 s |
| 3 of the store | 19% | 18% | 64% | 20% | 7.3 MB/s | 0.26 s |
| 8 of simulators and generators | 36% | 14% | 50% | 0% | 5.1 MB/s | |

### The target, on 93 machines

160,000 scripts an hour with no local work arrived for 870 s, on 1,000 runners, 24 gateways and 20,000 slots, of which needed calls filled 81%.
The judge passed all 44,516 runs that ended. 1,862 were still running at 1,200 s. 114 parked at a side effect that the lost zone cut off, and all went on by themselves within two minutes of its return. Those were not judged.

| Seconds | What happened | Finished an hour, as clients saw it | Running; queued, near the end | Guesses waiting |
|---|---|---|---|---|
| 150 to 245 | Steady, with the long runs still filling in | 146,000 | 3,873; 0 | 11 |
| 247 to 330 | The runners of 36 machines are killed with 2,100 scripts, and started 10 s later | 82,000 | 5,553; 121 | 32,265 |
| 330 to 420 | | 163,000 | 5,555; 23 | 19,924 |
| 421 to 500 | The primary's zone is cut off | 107,000 | 5,765; 804 | 20,527 |
| 500 to 600 | On 16 gateways | **160,000** | 6,355; 301 | 26,785 |
| 601 to 690 | The zone is back | 161,000 | 5,583; 1,116 | 39,062 |
| 690 to 870 | Twice the rate | **188,000 to 191,000** | 4,607; 7,910 | 36,505 |
| 870 to 1,020 | No arrivals | 173,000 | 5,628; 312 | 22,149 |

The burst only queued: no gateway logged a warning in it or after it. The rate had recovered when the zone was lost, but the backlog of the killed scripts had not gone, so that load was not quite steady.
The 5,303 timed runs that ended arrived from 120 s to 240 s, so the faults met many of them.

| Seconds | Median | 90% | 99% | Mean |
|---|---|---|---|---|
| In order | 382 | 454 | 593 | 388 |
| **The limit** | 43 | 339 | 439 | 104 |
| **Its wait** | **69** | **308** | **510** | **123** |
| From submit to the first call | 0.2 | 0.5 | 1.7 | 0.4 |
| Computing, replaying, or waiting for a core | 0.2 | 23 | 58 | 5.3 |
| Calls on their way out, with any that were made again | 1.5 | 18 | 58 | 6.4 |
| At the server | | | | 101 |
| Results on their way back | 6.2 | 21 | 46 | 9.5 |
| From the last result to the client | 0.3 | 1.0 | 3.2 | 0.5 |

That is 5.7x at the median for a limit of 9.0x, with 13% extra model time. The last ones are chains that met both faults, at 0.87x. 35 of 348,792 sampled calls waited for a slot behind a guess.
While steady, machines computed for 66% of their time at runners, 53% at gateways, 56% at the primary and 75% at simulators, and their hosts took 5% to 16%. The store's disks were busy for 23%.
A script took 0.37 s of gateways' CPU, 0.23 s of relays', 0.11 s of the three replicas' and 7.7 s of runners', with 117 transactions and 0.41 MB of log. A call that was not early took 0.18 s longer than its server, and 1.1 s at p99.

| Seconds of the longest stall, among runs that were live at a fault and ended before the next | Median | 90% | 99% |
|---|---|---|---|
| No fault | 0.6 | 1.6 | 2.3 |
| Runners killed: runs that moved or restarted | 24 | 49 | 65 |
| The others | 1.4 | 2.7 | 5.0 |
| The zone lost: runs that moved or restarted | 20 | 34 | 48 |
| The others | 2.6 | 4.7 | 6.6 |

Gateways now log each step of a restart.

| Seconds: median, 90%, 99% | 2,114 restarts after the kill | 1,832 after the zone's loss |
|---|---|---|
| To notice and claim the run | 0.6, 1.5, 2.2 | 7.1, 12, 14 |
| To read its record, and get a runner | 2.5, 3.0, 3.2 | 8.2, 12, 13 |
| To start and replay | **16, 39, 54** | 4.7, 18, 28 |
| To get a slot | 0.0, 0.1, 0.1 | 0.0, 0.0, 1.2 |

Two things were not checked. Just as the zone returned, the gateways' gauges added up to 22,277 calls. We think that the returning ones still counted calls that had ended, but the simulators' logs were not joined to prove it.
And `lookahead bench` stopped counting commits at the failover, since it kept asking the old primary.

### What stands in the way, in the end

- **At Larkspur's load, the scripts themselves.** 93% of a run's wait is spent at servers. More needs better guesses in three workloads.
- **At the target, the quota.** 20,000 slots finish at most 190,000 an hour, so a fault's backlog takes minutes to clear, and runs get less lookahead meanwhile.
- **A restart takes runners' CPU, and not slots.** All the killed scripts were placed within 6 s, on the 30 machines that were left and already two thirds busy. The killed runners were back after 10 s, with nothing to replay.
  Placing a restart only where it can begin at once would use them. That is untried.
- **A lost zone adds 15 s before any replay,** where an idle cluster takes 4 to 6 s. In that time 16 gateways and a primary that has just been promoted claim 2,900 runs and read their records. We have not seen which of the two is the limit.
- **A call's added time** is [about half the network](#a-calls-added-time-and-a-restart-split-on-21-machines) at Larkspur's load. The rest of it at the target, on fuller machines, was not split.
