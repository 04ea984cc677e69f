# Overload only queues

On 66 machines, three minutes at the target's rate took a cluster from 50,000 finished runs an hour to 900, with no fault, and it did not recover
([where the time went](where-the-time-goes.md)). `benchmarks/stress/collapse.py` and `goodput.py` show the same on nine cores: twelve gateways on three, each with 1,002 runner links.

Three loops fed it. The limit on live runs doubled at each lull, and was infinite below a quarter of a core. A busy gateway accepted one connection in each turn of its loop.
And late gateways knocked at each other until their backlogs were full, which read as death.

All figures are single runs, on a machine that other work shared. The cure has not been tried on many machines.

## What each change gains

A model that stressed `9f26cc19` patched one loop at a time, under `collapse.py`. Its cap was a constant.

| Change | Calls a second after the arrivals | Live gateways deposed | Links up |
|---|---|---|---|
| None | 37 | 33 | 35% |
| A late gateway judges nobody | 60 | 16 | 44% |
| Many connections a turn, and dead ones dropped | 79 | 13 | 100% |
| A cap on live runs | 114 | 9 | 56% |
| The cap and the connections | 152 | 2 | 100% |
| All, with separate lines to the store | 146 | 0 | 100% |

The parts of the real policy were switched off one at a time on the virtual clock of `tests/protocol/test_permits.py`, at three times what it can carry.

| | The CPU is full: runs a second; most live | The store is full |
|---|---|---|
| No permits | 2.8; 888 and rising | 3.7; 1,777 and rising |
| Only guesses are shed | 0.9; 1,593 and rising | 3.7; 1,777 and rising |
| Only runs are bounded | 4.35; 64 | 4.14; 188 |
| Both | 4.33; 66 | 4.15; 186 |

So the bound does the work, and shedding guesses alone does harm. Shedding is there for the runs that need no permit, those of a lost gateway.
When the provider became ten times slower for a minute, live runs went from 65 to 68. Without the rule on lulls they went to 612.

These steps were taken on the real loads. Cheaper streams and a faster store landed meanwhile, so only neighbouring rows compare.

| Step | Load | Before | After |
|---|---|---|---|
| No more runs on a full core while guesses wait for the quota | `goodput.py 30`: live runs | 962 and rising, with 5,970 guesses waiting | 380 to 440, with under 200 |
| A slow gateway keeps its runs if most others are slow or full too | `collapse.py`, as the zone returns | All twelve handed over everything: 528 live runs fell to 144, and 18 calls a second | No move, and 138 calls a second |
| A slot that is held for a lost runner is no "longest call" | `collapse.py`: the lost shares are freed after | 94 s | Under 90 s |
| The last two together | `collapse.py`: calls a second after, over before | 157 of 188, which fails | 178 of 173 |
| Full strain is 80 ms and not 50, and a submit to a long queue hurries no beat | `goodput.py 30`: runs a second | 10.2, of 12.0 at best | 12.4, of 12.5 at best |

The limit on verdicts, the longer patience with a late gateway, the spread of reconnections and the runners' free memory have tests, but no load measured them alone.

## The loads now

| Load | At `9f26cc19` | Now |
|---|---|---|
| `goodput.py`: runs a second, of 10, 15 and 30 offered | 10.2, 9.0 and 1.2 | 10.8, 12.5 and 12.4, each from its own invocation, and the first from before the last change |
| The same, at 30: live runs; live gateways deposed | 2,020 and rising; 20 | 483 to 532 from 40 s on; none |
| `collapse.py`: calls a second before the fault, and after the arrivals | 95 to 155, and 37 | 173 and 178, before the last three changes |

**The one run of `collapse.py` with all changes failed:** 194 calls a second before the fault, and 75 after. The machine's load average had risen to 130, and from 110 s the gateways got 2.3 to 2.7 of their three cores.
That is the likely cause, but no quiet run has confirmed it. No live gateway was deposed, and live runs stayed between 797 and 866. About 20 runs parked for a moment at side effects that were blamed on guesses.

No real load was watched until its queue was empty. That the cluster drains is shown on the virtual clock.

## What failed

- **A bound that follows lateness alone.** A run is cheap until its first call ends, so any lull let in hundreds. The bound now rests on the runs carried, and on their pace.
- **Judging a lull by all calls a second.** On paper, a gateway with few runs then stays in a lull for good. The pace is for each run.
- **The median of the timers' lateness.** It read 0.1 of full strain on a saturated core, since lateness comes in bursts. The mean without the worst is used.
- **A usual pace that rose as slowly as it fell.** The load's model server, which accepts one connection a turn, is near its limit at 200 calls a second. In two loads its calls in flight halved at about 45 s,
  and nearly no guess started afterwards. The lull went unseen so early, and 535 live runs became 775. Offers of 15 and 30 runs a second finished 6.6 and 7.7, where 10 finished 10.8.
  The usual pace now rises in 10 s. That stall did not recur, so the gain is shown only by a test. Guesses are still slow to return after one.
- **Bounding waiting guesses everywhere.** A run with no guesses would then queue behind others' guesses on an idle cluster, and be slower than under Python. So they count only on a full core.
  A cluster that is bound by its quota alone still lets in runs until needed calls fill it.
- **A thread that beats for a late gateway** was not built. It needs another connection, and permits keep the loop's turns short. The beat still shares the event loop.

## Why runs parked

- **A side effect was on its way when its gateway was frozen and then killed.** Nobody can know its outcome, so the park is right. The load loses a zone, and one or two runs are in that state.
- **A side effect timed out while it connected,** when other work starved the load's model server. It was blamed on guesses and parked, though nothing had been sent, and went on 2 s later. Such a call now goes again in place. The last load still had such parks, for which see below.

## A lost zone

`zone_loss.py` freezes the primary's zone under 228 runs, on six gateways. A run's loss is the most that one call took beyond its own time.

| The zone had a run's | Runs | Median | 90% | 99% |
|---|---|---|---|---|
| Gateway alone | 39 | 0.6 s | 16.5 s | 26.1 s |
| Runner | 61 | 9.3 s | 16.0 s | 22.1 s |
| Neither | 86 | 0.3 s | 1.7 s | 2.9 s |

With all changes, but at a load average of 170, the 99% were 26.5, 30.0 and 6.3 s. They were 8.2 s even before the loss.
Reading many records in one statement had landed by then. Under `collapse.py`, 119 scripts were adopted within 10 s of the loss, against 34 before.

The aims of 10 s and 2 s are missed. In the first run, the failover took 3.4 s, in which no result can be saved. The zone's runs were all adopted or placed 12 s after the loss, most within 6 s.
The rest is calls that died with their sender and were made again, which take up to 39 s here.

## Trying to break it

A model that had not written it ran real scripts on a cluster with one gateway and two runners. These are single runs, at load averages of 130 to 480.

| Load | At `9f26cc19` | With permits | Mended |
|---|---|---|---|
| 450 scripts that sleep: all are live after | 17 s | 48 s | No. It holds at 256 for 35 s, on purpose. |
| 20 scripts make quick calls, and then 400 to 450 make one long call: all are live after | 21 s | Still 224 after 150 s | 71 s |
| Another submitter's run, beside 330 that run a command | Not run | 25 s | 3 to 13 s |
| Another team's run, beside the same | Not run | 2 and 5 s | |
| `lookahead bench --profile light --scale 0.5 --work 0`, 43 runs, both at once on the same crowded cores: median speedup | 1.3 | 1.7 | |
| A frozen runner, a frozen gateway and a killed gateway are noticed after | 1.9, 1.5 and 0.7 s | 2.4, 2.2 and 0.3 s | |

The last row is on one machine, where a process's state is evidence. Silence alone was not timed.

- **The usual pace outlived the runs that had shown it.** It faded in 60 s, so a pace fifty times lower was a lull for five minutes, on an idle gateway. It is now forgotten once four fifths of the live runs have been others for 35 s.
  Letting it fade in 10 s once half were others failed: after a takeover, a slow provider took 132 live runs to 426 on the virtual clock. With four fifths, that fading still held a real batch for over 100 s.
  The rule that was kept left the live runs unchanged in all 24 seeded loads.
- **Only another team could pass a batch that had used up the permits.** Now any line with no run going can, one a second, at a gateway that is at ease.
- **The parks that were blamed on guesses** were side effects that timed out again as they connected. After the second try, or the fourth on a fleet, the timeout was no longer hidden but still blamed.
  That was reproduced on the virtual clock, and not under `collapse.py`. Such a call now gets up to 13 tries.
- **A tenth of a large machine is much memory.** With 12 of 128 GiB free, each runner took one script. A container's cache of paths also counted as used. Both were found by reading, and tested with stand-in files.
- **The new port failed on a kernel without IPv6,** if its name had such an address too. That was also found by reading.

## On a machine of their own

The release and `23fc76ab` ran in turn, three times each, on 32 cores that ran nothing else. The three loads ran side by side, on nine cores each.

| Load | `9f26cc19` | `23fc76ab` |
|---|---|---|
| `collapse.py`: calls a second after the arrivals, of those before the fault | 55 of 95, 49 of 119, 37 of 146 | 183 of 192, 185 of 185, 188 of 185 |
| The same: live gateways deposed | 39, 30, 36 | None |
| The same: runs finished by 160 s, of 1,890 | 4, 4, 1 | 288, 295, 298 |
| The same: runs parked or failed | None | 4, 3, 2 |
| `goodput.py 15`: runs a second | 4.0, 6.3, 8.0 | 12.9, 4.6, 10.6 |
| `goodput.py 30`: runs a second | 0.9, 1.4, 1.5 | 12.0, 4.9, 4.2 |

So `collapse.py` passes, and **`goodput.py` does not reliably:** it has a fast state and a slow one, and half of its runs were slow. The slow ones have more live runs and half the calls, like those above in which guesses stopped
after the model server stalled. That cause was not confirmed, and nor was the reason for the parks. At the end of `collapse.py`, 1,331 to 1,445 runs were still live, with the quota full of needed calls.

An earlier try, at `9d082184`, had all three loads choose the same port, so that only one of them ran each time. It gave 15.3 and 15.2 runs a second of 15 offered, against 8.4 for the release,
and one pass of `collapse.py`, with 190 of 205 calls. Loads that run side by side may therefore disturb each other, or the changes in between may have cost something.
Beside them, the twelve workloads got 5.25x, 4.95x and 5.21x, against 5.03x, 5.17x and 5.25x.

## After sessions moved to runners

`goodput.py 30` then finished 0 to 8 runs a second while live runs kept growing, and `collapse.py` failed. There were four causes.

| Cause | Change | What it gains by itself |
|---|---|---|
| Permits saw only the gateway's loop and the store. With the work at runners and relays, an idle gateway took 256 runs on trust and doubled. | All three kinds of node measure their loops alike (`core/effort.py`). The worst of the gateway, the median runner and the median relay counts. | On the virtual clock, with runners or relays as the slow part: 4.28 runs a second and 64 live, for 1.96 and 2,120. |
| Each gateway held a program back for its own sure guesses only, and only until a run's wait passed half its gain. It then let in all that needed calls allowed. | One bound for each line, from its sure guesses at all gateways (`gateway/runs/feed.py`). It also holds while the queue grows. | On the virtual clock, at twice what 420 slots serve: about 100 live and 670 guesses waiting, for 480 and 4,200. |
| On 70 machines, after a lost zone, live runs rose from 3,200 to 6,900 with 77,000 guesses waiting. Saves took 0.3 to 0.9 s, which was under full strain, and the guesses counted only at a full share on a full core. | A store counts as full at 0.3 s beyond its usual time. Guesses count whatever they wait for, and lower the bound once any part is busy. A gateway that comes back to that takes nothing on trust. | `collapse.py`: 842 to 1,019 live at the end and three passes, for 977 to 1,563 and two. Other changes landed between the two. |
| The load's model server was one process, and full at about 600 calls in flight. | It is four. | With the old product, `goodput.py 30` finished 5.4 to 6.9 runs a second on eleven cores. With one process it had finished none on nine. |

Three loads ran side by side on 32 cores, with 9 to 12 cores each, three times for each commit. All columns have the new model server.

| Load | `bed7727a` | `7c4761e7`, with the first two changes | `98878319`, with all |
|---|---|---|---|
| `goodput.py 30`: runs a second | 5.8, 5.4, 6.9 | 14.9, 15.4, 15.2 | 15.2, 15.5, 15.1 |
| The same: live runs at the end | 1,310, 388, 1,089 | 479, 456, 454 | 454, 468, 454 |
| `collapse.py`: calls a second after the arrivals, of those before the fault | 176 of 208, 58 of 136, 141 of 160 | 165 of 205, 192 of 204, 189 of 206 | 199 of 205, 198 of 206, 197 of 203 |
| The same: runs finished, of 1,890 | 178, 58, 172 | 436, 324, 441 | 605, 424, 476 |
| The same: runs parked or failed, for reasons not looked at | 3, 12, 7 | 1, 3, 2 | 3, 0, 1 |
| `big_batch.py heavy`: the slowest first call, for an aim of 2 s | | 7.2, 2.3, 2.6 s | 3.7, 2.4, 2.4 s |

**The first column is from an earlier hour, and its last two runs lost much CPU to the host.** `7c4761e7` ran in turn with it then. Its one quiet run finished 15.0 of 15 offered and 15.3 of 30, and had 194 of 200 calls in `collapse.py`,
which failed for one live gateway deposed. Its two starved runs finished 1.0 and 9.5 runs a second, and both failed `collapse.py`. Live runs stayed near the least of 32 for each gateway, which was still more than those cores could carry.

On seven shared cores, in single runs, `many_quotas.py` took 8.9 s against 9.0 s, `big_batch.py light` began every first call within 1.1 s, and in `provider.py slow` no call was over 0.8 s late. Its fullest gateway had 62 of 170 runs, and at most 111 of 244.
The gateway that once had 335 of 460 was probably one with no guesses waiting yet: it took the runs that the others held back, and its share and threshold grew with them. That is inference.

### What failed

- **Holding a batch too.** Guesses leave the reserve idle, so a batch took 1.10 times its floor for 1.05, and 326 needed calls waited when its last runs were let in. Only a queue that reaches new lengths is held. An endless overload pays for that with 7% of the slots.
- **Letting go after 5 s without growth.** Chance gave such pauses, and live runs jumped from 105 to 448. The pause now has to be a quarter of the time that the line has been strained.
- **Queueing every submit of a program with many guesses waiting.** One wide run then sent the next to another gateway.
- **Taking any store with saves of 0.3 s for a busy one.** A model that tested it showed that a slow disk would have kept a gateway at 32 runs for good. One wide fan in a small quota also counted against all. Both were mended after the loads above.

**Still open:** a team that comes after a batch starts at once, but runs in order until the batch's first runs end. And runs that do much other work are bounded only by their needed calls.
