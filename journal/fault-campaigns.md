# Fault campaigns of version 0.1.0

These were the published results of that version. [docs/benchmarks.md](../docs/benchmarks.md#the-promises-under-faults) has today's. [The campaigns of 0.6.0](#the-campaigns-of-060) are at the end.

Each is from one run. All but those on separate machines are from one machine, 32 AMD EPYC cores shared with other work,
with PostgreSQL 15.

## Faults

There are 73, each a kind and a target, and each was injected at least once.

| Kind | Targets |
|---|---|
| `kill`, `freeze`, `cut` (a partition) | a runner, gateway, etcd member, the primary or a standby; all runners; all gateways; two etcd members; both standbys; the primary and a standby |
| `pause`; `mute` and `deafen` (one-way partitions) | a runner, gateway, etcd member, the primary or a standby |
| `unplug` (power loss, which drops unsynced writes and unsent packets) | the same; all three replicas; the whole cluster |
| `drain` (SIGTERM) | a gateway |
| `unstore` (cut off from the store alone) | a gateway, the primary or a standby |
| `usurp` | a gateway, whose runs are taken over while it holds an unsaved result and intent, and which saves them before it hears of that |
| `fill` (a full disk) | a runner, gateway, etcd member, the primary, a standby, or all three replicas |
| `skew` (an hour ahead, then an hour behind) | a runner, gateway, the primary or a standby. etcd reads the kernel's clock directly, and is left out. |
| `wipe` (an empty disk), `rewind` (an old copy) | an etcd member, the primary or a standby |
| `amnesia` | the two replicas that hold a whole run die, and one returns first with an old copy |

All six ran side by side on 19 cores, from a fresh install of commit `35ab17e` on Python 3.12. The first four cover all 73.
In all, 2,175 runs made 117,506 calls.

| `lookahead chaos ...` | Faults | Runs | Parked, then settled | Broken promises |
|---|---|---|---|---|
| `--fault '*:runner*' --fault '*:gateway*' --steps 26 --hold 2 20 --seed 51` | 28 | 488 | 5 | none |
| `--fault '*:primary*' --fault '*:store' --fault unplug:cluster --steps 19 --hold 2 15 --doubles 0 --seed 52` | 19 | 302 | 2 | none |
| `--fault '*:replica' --fault '*:two-replicas' --steps 15 --hold 2 25 --doubles 0 --seed 53` | 15 | 375 | 0 | none |
| `--fault '*:*etcd' --steps 13 --hold 2 25 --doubles 0 --seed 54` | 13 | 423 | 0 | none |
| Hang-ups ignored, and eight steps with two faults at once: `--steps 16 --doubles 0.6 --hold 2 20 --no-cancellable --seed 55` | 24 | 267 | 0 | none |
| Longer than a lease: `--fault pause:gateway --fault cut:gateway --fault freeze:runner --fault cut:two-replicas --hold 65 90 --doubles 0 --seed 56` | 4 | 320 | 1 | none |

## On separate machines

Nine virtual machines were set up by [deploy.md](../docs/deploy.md), with TLS: three for the store and etcd, three gateways and
three runners. A tenth ran `chaos load` with 8 clients and a quota of 30, for 600 s, at commit `d91f434`. The faults:

- six partitions of 12 s, three of them one-way, which cut off each store machine, two gateways and two runners;
- power loss, which drops unsynced writes, of two store machines, a gateway and a runner, one at a time;
- clocks moved an hour forward on three machines and back on three, and meanwhile power loss of all nine;
- the primary's machine losing power and returning with an empty disk; then a rolling restart of all twelve nodes.

All 1,140 runs and 53,602 calls passed `chaos check`, and none parked. The longest time in which no run finished was 10 s,
at the loss of all nine, whose nodes were started again after 4 s. Otherwise it was 6 s.

## Planted bugs

`tests/faults/test_chaos.py` plants each in a copy of the source. The same faults break nothing without it.
Each fault waits until a run of its own is at the point where the bug shows, so it does not depend on the load.

| Bug | Fault | What it breaks |
|---|---|---|
| Consume before save | `usurp:gateway` | Two attempts receive different results. |
| No fencing | `usurp:gateway` | A side effect runs twice. |
| No start gate | `amnesia:store` | A run that has finished is gone. |

## Three failures at scale

`python benchmarks/failures.py FAILURE --runner-cores 15`, at full size, with model calls of 5 s. Each figure is from one
run on 23 cores of one machine that was shared with other work: 15 for eight runners, 7 for three gateways and the store,
and one for the simulator. `--cluster` drives a cluster on several machines, but has been tried only on one;
[load.md](load-runs.md#four-times-the-load) has an earlier mass death on separate machines. `tests/faults/test_at_scale.py` has
each failure small.

**Guesses want three times the quota** (`flood`: 5,000 slots, 150 scripts that want 200 calls at a time, and 100 chains
of 8 calls with nothing to overlap). The server refused nothing in any row. The two with a rate ran side by side. All
but the first row are from before guesses were [paced](../docs/quota.md).

| | Slots wanted, median | Chains' calls that waited for quota | A chain's time over plain Python's: median, worst | Longest gap between its calls |
|---|---|---|---|---|
| Hang-ups ignored, three runs on 32 idle cores with `--runner-cores 22` | 19,500 to 20,100 | none | 1.042x, **1.056x**; 1.016x, 1.033x; 1.025x, 1.031x | 0.5 s |
| Hang-ups honoured | 17,000 | none | 1.039x, **1.054x** | 1.2 s |
| Also 30,000 requests a minute | 18,700 | none | 1.021x, 1.040x | 0.7 s |
| Also 9 million tokens a minute | 17,100 | none | 1.005x, 1.021x | 0.2 s |
| First come, first served: the scripts send 100 calls at a time from threads | 15,100 | all 800, up to 10.7 s | 2.47x, 2.78x | 11.1 s |

The figures in bold miss the 5% of promise 5. All calls take the same time, so thousands reach the gateways and the
one-core simulator together, and a needed call takes its turn for their CPU. With every role on the same cores, and a
simulator half as fast, chains took up to 1.44x. Do not put busy runners on the machine of a gateway or a store.

**A loop asks one random call 7 times** (`votes`). The runner is killed after 0 to 7 votes, between calls and inside
one, with and without lookahead. Of 600 runs resumed on another runner, none changed a vote, repeated one, or asked
again for one that it had.

**2,000 scripts die at once** (`deaths`: 5,000 slots, four of the eight runners, each script with a needed call and a
guess in flight, and 100 chains that survive). A script is running again when the server has a new request from it. In
every row each script restarted exactly once, no survivor restarted or waited for quota, and the server refused nothing.

| | Cores | Guesses' slots free within | All running again within | Longest gap between survivors' calls |
|---|---|---|---|---|
| SIGKILL, hang-ups honoured | 23 | 2.0 s | 18.8 s | 0.4 s |
| Frozen, hang-ups honoured | 23 | 2.2 s | 25.6 s | 0.06 s |
| SIGKILL, hang-ups honoured | 6 for everything | 2.2 s | 51.9 s | 0.5 s |
| Frozen, hang-ups honoured | 6 | 2.3 s | 52.6 s | 0.3 s |
| SIGKILL, hang-ups ignored | 6 | 0.7 s of their calls' end | 35.9 s | 1.0 s |
| Frozen, hang-ups ignored | 6 | 0.6 s of their calls' end | 51.0 s | 0.4 s |
| Cut off, hang-ups honoured; two runs | 6 | 2.4 s; 2.2 s | 67.0 s; 68.9 s | 1.6 s; 0.8 s |
| Cut off, hang-ups ignored | 6 | 0.7 s of their calls' end | 60.8 s | 0.8 s |
| Cut off, hang-ups honoured, `--size 0.25` | 6 | 2.1 s | 16.8 s | 0.2 s |

The time to restart is set by the runners' CPU. The target of 30 s is missed on 6 cores, and was missed on 23 while a
flood ran on the same cores (36 s and 60 s). Runners that are frozen or cut off are given 8 s before their runs move.
The rows that say "cut off" used `--cluster` and `--at`, with each node in a network namespace, and the victims' packets to and
from other nodes dropped with no error. One more try at full size was stopped after 290 s, before all its guesses were in flight.

# The check of the records after e5b1c4a

A model that wrote none of the product's code ran the separate load and checker of [independent-check.md](independent-check.md#method), unchanged,
and `lookahead chaos`. All ran on four cores of a machine with a load average of 40 to 190. The last four long ones ran side by side.

| Seed | Commit | Load | Faults | Runs | Restarted | Parks | Waits behind guesses | Other findings |
|---|---|---|---|---|---|---|---|---|
| 7101 | `38fbe59` | The default scripts | 23 | 257 | 18 | 1 | 1 | 4 of 9 chains slow |
| 7111 | `38fbe59` | `lookahead chaos` | 10 | 209 | | 0 | | None |
| 7102 | `3a469ae` | With the SDK, threads, short timeouts and `curl` | 26 | 294 | 32 | 3 | 9 | None |
| 7103 | `ac68121` | Mostly streams; faults of runners and gateways only | 36 | 170 | 61 | 10 | 9 | The output of 4 runs |
| 7201 | `f6786a7` | The default scripts | 19 | 177 | 18 | 4 | 6 | 4 of 5 chains slow |
| 7202 | `f6786a7` | Like 7102 | 18 | 184 | 24 | 3 | 16 | The standard error of 1 run |
| 7203 | `f6786a7` | All 13 scripts, cancellable | 17 | 183 | 14 | 3 | 29 | 2 of 2 chains slow |
| 7211 | `f6786a7` | `lookahead chaos` | 10 | 188 | | 0 | | None |
| 7204 | `f897deb` | All 13 scripts, for 70 s | 13 | 101 | 4 | 2 | 0 | None |

The checker caught all 15 errors that were planted in the record of 7101.

| Promise | What the records show |
|---|---|
| 1. A run equals a sequential one | Every finished run's standard output, exit code, rows and files did, and no read was stale. Standard error did not in 5 runs. |
| 2. Side effects in order, at most once | Held. |
| 3. A consumed result is kept, and not asked again | Held. |
| 4. No more than the quota; no wait behind guesses | The quota held. 70 needed calls waited over 0.1 s. One waited 31 s, after all gateways had lost power. |
| 5. No more than 5% slower | 10 of 16 chains missed it on the crowded cores. With no faults and four clients, 20 of 20 met it, as they did at `e5b1c4a`. |
| Every run ends, and every node returns | Held. In the separate load that took at most 54 s after the last fault. |

The 26 parks were of kinds that `e5b1c4a` has: 16 requests and 3 commands whose outcome was lost, and 7 streams that were cut after
the script had acted. None came from a doubt. Each run finished once it was settled.

## What was found

- **After a settled stream, each later resume wrote standard error again.** `e5b1c4a` did not. It showed in one run of 7103, and a script
  that is killed once more after the settlement repeated it. `2f7d471` mends it.
- **A settled stream that was printed to standard error keeps its first try there,** joined to the second: three runs of 7103 and one of 7202.
  `e5b1c4a` does the same. It is not mended, and promises.md now says so.
- **The checker takes a settled stream on standard output for a fault,** in the same run of 7103 as the first finding. It wants a live reader's
  output to equal the finished run's, which now lacks the first try. That output equalled plain Python's. The checker also counts the
  runner's remark on standard error as wrong. No later campaign met the case, by chance.

The default mix alone would have missed all three: it parked no stream in 434 runs.

# The campaigns of 0.6.0

All nodes shared six cores with other campaigns, on a machine with a load average of 60 to 240. The *separate load* is that of
[independent-check.md](independent-check.md#method). Its harness was changed in three ways: it starts each gateway's relay on that gateway's machine, where the same faults hit it,
it reads the relays' logs, and it makes new tokens after a restore. Of the runs with seed 7743, only the last had relay nodes.

## The seeds

The separate load ran for 200 s of faults: seed 9101 with `--restore`, 9102 with `--cancellable`, and 9103 with `--roles runner,gateway`.
`lookahead chaos` had `--steps 14 --hold 2 20`: seed 9112 with `--no-cancellable --doubles 0.6`, and 9113 with faults of runners and gateways only.
Only 9113 gives both versions the same faults, since 0.6.0 has more kinds, and the load skips a fault whose node is busy. The crowding differed too, so the counts of runs do not measure speed.

| Seed | Code | Faults | Runs | Parks | By cause | Waits behind guesses; the longest | Loss, repeat or wrong output |
|---|---|---|---|---|---|---|---|
| Load 9101 | `9f26cc19` | 18 | 277 | 8 | 5 requests, a command, a transaction, a shared file | 8; 0.26 s | **A consumed lookup arrived again,** over a throttled link |
| | `97f7222e` | 16 | 220 | 3 | A request, a stream, an idempotent command | 18; 2.0 s | **A line twice, after a wrong settlement** |
| Load 9102 | `9f26cc19` | 20 | 322 | 4 | 4 requests | 6; 0.25 s | None |
| | `97f7222e` | 18 | 243 | 4 | 2 requests, a transaction, a retry at a settled request | 13; 0.39 s | None |
| Load 9103 | `9f26cc19` | 28 | 258 | 6 | 2 requests, 2 transactions, a command, a stream | 81; 4.8 s | None |
| | `97f7222e` | 29 | 223 | 3 | 3 requests | 17; 1.0 s | None |
| Chaos 9111 | `9f26cc19` | 15 | 296 | 0 | | | None |
| | `97f7222e` | 15 | 299 | 0 | | | None |
| Chaos 9112 | `9f26cc19` | 20 | 227 | 0 | | | None |
| | `97f7222e` | 20 | 331 | 1 | A request | | **A consumed model call arrived again** |
| Chaos 9113 | `9f26cc19` | 21 | 217 | 2 | 2 requests | | None |
| | `97f7222e` | 21 | 295 | 0 | | | None |

In all, `97f7222e` parked 11 times in 1,611 runs, and the release 20 times in 1,597. No result was lost, no quota was passed, and every run finished. The aim of no repeat was missed, and so was that of no wait behind guesses under a cancellable quota.

- **The model call that arrived again** came 2.5 s after another try's answer had been consumed, and nobody used its answer. Its runner had just been cut off for 26 s. It found its relay silent with one call, and sent that again 3.4 s before the late copy arrived.
  Most likely the kernel went on sending what the old connection held, since closing that does not reset it. This was not reproduced, and is not mended.
- **The line twice.** A runner was cut off between saving the folder after an idempotent command and saving that command's outcome. The run parked, saying that the folder had been saved for another command, though there was none.
  The harness asks only the server, so it settled the command as not done, and the command ran again as told. The park is needless, and its reason misleads.
  A script that kills itself just after `Checkpoints.after_command` gives the same park in both versions. There `settle --done` gives the right file.
- **Lesser findings at `97f7222e`.** A read of a sealed run failed just after the bucket was killed, and a backup failed when a store node was. Six chains were over 5% slower, as in the release, and in both a gateway logged one traceback for a client that had left.

Three more runs, before the last changes, found no loss, repeat or wrong output:

| Seed | Faults | Runs | Parks |
|---|---|---|---|
| Chaos 9121, with faults of relays, with rule 1 below | 14 | 204 | 4 requests |
| Load 9122, likewise with rule 1 | 13 | 225 | A request, a shared file |
| Load 9123 at `b4af3547`, on runners and gateways | 23 | 248 | 2 requests, 2 commands, a shared file |

## The 77 waits behind guesses

[An earlier run](independent-check.md#an-open-count-of-waits-behind-guesses), with seed 7743 and a cancellable quota, counted 77 needed calls that waited over 0.1 s behind guesses, where the release had one.
Its record was not at hand. The seed was run again, three times with a line logged at each place that sets the flag. No run came near 77, so the causes below are those of the new runs.

| Code | Seconds of faults | Counted | A lookup in doubt | A side effect that was held | A model call that was held | A run's start | For a slot | Model calls sent early |
|---|---|---|---|---|---|---|---|---|
| The release | 200 | 0 | | | | | | 56% |
| `9e71088f` | 150 | 20 | 3 | 6 | 11 together, not traced | | | 47% |
| `b507c92a`, traced | 150 | 12 | 4 | 3 | 0 | 5 | 0 | 51% |
| The same | 200 | 16 | 5 | 5 | 1 | 5 | 0 | 34% |
| With rule 1 below, traced | 200 | 7 | 4 | 0 | 0 | 3 | 0 | 61% |
| With rule 3 | 200 | 8 | 5 | 1 | 2 together, not traced | | | 63% |

- **A run's start** waited up to 0.25 s for its seat, during or after a fault. That is charged to its first call, which then found a slot at once. The release does the same.
- **A lookup in doubt** goes again alone, as [busy-pages.md](busy-pages.md) describes. This load's key-value store gives answers that look odd.
- **The held calls were a fault.** If an answer came again the same while any guess at that host had just been hung up on, it stayed in doubt. To stop the other gateways' guesses, the lookup then made way as after a 429.
  That held other runs' side effects for up to 2.8 s, and cut back every guess at the host, those of the model's quota too. In the worse run only 4% to 13% of the model calls went early for 100 s.

The first guess, that these were side effects which keep clear of their own run's lookups, explains few of them. The rule that was chosen did not run with this seed.
The checker's other findings in these runs were chains over 5% slower, one team's usage 3% too high at `9e71088f`, and one request that left a throttled link 1.3 s after its run's cancel.

## Busy pages on several gateways

No test of busy pages had two gateways, and the search for a fix showed that they get through. Both matrices ran on a virtual clock, with the seven pages and four servers of `tests/session/test_full_servers.py`, which here work on after a hang-up.
In A, three loops run on three gateways, each on its own runner. In B, which a model that had not written the fix made, a loop that breaks early runs beside a plain reader. On one gateway with one process, neither has a wrong answer.

| Rule | Wrong runs of 336 in A | In B | Cost |
|---|---|---|---|
| Make way as after a 429, from the second round | 98 | 170 | The fault above |
| 1. The same, but only for a page that tells of load | Unchanged | **181** | Dropped, since it trades right answers for speed |
| 2. Pause the host's early lookups at every gateway from the second round, or at once for a page that tells of load. **Chosen.** | 77 | 170 | No pause in 393 runs of `lookahead bench` |
| 3. That pause at every doubt | 60 | 72 | 4 pauses in those 393 runs. At 44 runs a second, a fleet would nearly always be paused. A false alarm took about 25% longer on a real cluster. |
| 4. Also trust no first answer that came among other gateways' guesses | 36 | | Untried under load. A busy cluster might never have an answer to compare with. |
| 5. Also ask for such an answer again | 0 | | A pause of the fleet for each runner process and tool |

A pause is named in the gateway's signal. Each other gateway says when its own early lookups there have ended, and the lookup waits for that, up to 30 s. With rule 3, one waited 13 s for a frozen gateway.

So a page with no word of load can still reach a script if other runs' guesses cause it. On a real cluster, one that came after the usual time did so in 6 of 6 trials, and an instant one in none of 6.
Under a limit on the rate, such pages got through to 72 of 72 runs of three at once, with every rule. The release had no check at all.
What stands in the way is that each runner process learns a tool's answers by itself. If the cluster shared that knowledge, rule 5 would cost one pause for each tool.

## The upgrade from 0.5.0

A cluster of `9f26cc19` had three zones, TLS, an archive, a SeaweedFS bucket with sealed runs, and two teams, whose scripts needed a stored key. It was upgraded by the steps of [deploy.md](../docs/deploy.md#upgrading), with `pip install` into the runners' and gateways' own environment.
Signals stood in for systemd. Each of 87 runs was then checked against plain Python and the server's log.

| To | The runners were | Unfinished at the stop | Result |
|---|---|---|---|
| `b507c92a` | Stopped with SIGTERM, which took 41 s, since their 20 scripts had nowhere to move and finished | Queued, parked and cancelled runs, and two batches | All right. The harness overlooked one parked run, which stayed parked. |
| `7d4686c0` | Killed 2 s after SIGTERM | The same, and the running scripts | All right. One more run parked, in a command, and finished once it was settled. |
| `97f7222e` | Killed likewise | The same, but most scripts had finished on the crowded cores | All right. A time limit of the tester's cut the restores short. |
| `97f7222e` | Killed likewise, with longer scripts | The same, and the running scripts | All right. One more run parked, in a transaction, and finished once it was settled. |

Settling, resuming and retrying the earlier release's runs worked, as did `add-relays`. Weights, budgets and keys were kept, and an old client was told to upgrade.
After each of the other three, all replicas were wiped twice, and the backup that 0.5.0 had taken was restored, once with the archive and once alone. No finished run had changed, and the parked ones that were tried went on once they were settled, one only to park at its next side effect.

One blemish stays: in a team's parked run, a stored key's value was shown as `$$LOOKAHEAD_IGNORE_VARIABLES`, and not by the key's name. The earlier release wrote those reasons.

`scripts/demo` worked in a fresh clone of `97f7222e`, with no variables but pip's and the certificates': 22.6 s plain and 7.3 s with lookahead. An earlier try, at a load average of 200, gave 29.4 s and 15.4 s.
