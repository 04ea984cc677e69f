# An independent check

A model that wrote none of the runtime listed its promises, and checked them at `97f7222e` from what clients and servers saw: 2,074 runs under 140 faults.
No output or file was wrong, no consumed result changed, no side effect was repeated, no accepted run was lost, and no quota or budget was passed.
**Promise 4 broke, promise 5 broke, and promise 3 broke for lookups.** One needless park was new. All are among the [known issues](../docs/known-issues.md).

## The promises and their verdicts

The numbers are those of [promises.md](../docs/promises.md), whose five promises are the brief's.

| Statement | Source | Verdict | Evidence |
|---|---|---|---|
| Output and exit code equal plain Python's on the same answers. | 1 | Held | 2,074 runs, of which 384 had several attempts |
| So do the files in a run's folder, its SQLite rows, and its appends to a shared file. | 1, files.md | Held | The same runs |
| A lookup never predates the script's own write. | 1 | Held | Each read of the `ledger` script |
| Seven equal votes are seven calls, and each keeps its answer through a crash. | The brief | Held | Each run of `votes` |
| A live reader gets each byte once. | 1, api.md | Held | 475 readers. None met a cut stream. |
| Side effects start when the script reaches them, in order, and once. | 2 | Held | 3,986 side effects |
| A run parks only on a step in doubt, and goes on once it is settled. | 2, resume.md | **Broken** | 3 of 19 parks were needless. All 19 went on rightly. |
| A consumed result never changes. | 3 | Held | 24,855 of 26,494 results had a witness outside the run's record. |
| A consumed model call is never asked again. | 3 | Held | 21,409 model calls |
| Nor is a consumed lookup. | 3 | **Broken** | 37 unused copies |
| A result is on two replicas, and an empty replica catches up before it leads. | 3, cluster.md | Held, by its effect alone | Nothing was lost in 12 faults that emptied a replica's disk. |
| The server never has more calls than the quota, at once or in a minute. | 4, quota.md | Held | At most 35 of 40 at once, and 665 of 700 in a minute |
| Needed calls never wait for quota behind guesses. | 4 | **Broken** | 16 waits of over 0.1 s, for up to 4.85 s |
| No script is over 5% slower than Python. | 5 | **Broken** | 1 of 24 chains, or more with start-up |
| An accepted run is never lost, and a finished one never changes. | runs.md | Held | Each run was read again at the end. Runs were set to be sealed after 30 s. |
| A submit with an id is safe to repeat, and other arguments under that id are refused. | api.md | Held | 213 runs, each sent to two gateways chosen at random, and again after its end |
| A cancelled run starts no side effect until it is resumed. | runs.md | Held | 189 cancels, with 0.5 s allowed for a request that had left |
| A batch runs each row once, within `max_live`, and gives results in order. | batches.md | Held | 562 rows. `max_live` was not checked in a batch with a park. |
| A retry reuses results, repeats no side effect, and is safe to repeat. | batches.md | Held | 132 retries with edited code |
| A run's end is reported at least once, and signed. | api.md | Held | 366 runs |
| A team sees and changes only its own runs, and gets its own keys. | teams.md | Held | 715 requests for another's run, and ids that collide |
| A budget is passed by at most one call for each gateway, and its runs go on once it is lifted. | teams.md | Held | Each of four budgets stopped at exactly its 1,500 tokens. |
| Usage counts a team's calls. | teams.md | Held, roughly | Within 0.7% of the server's count, either way |
| The store and the nodes recover with no operator. | cluster.md, protocol.md | Held | Each node was ready within 19 s of its return. No run failed, and no node exited by itself. |
| Thousands of dying runners do not hold slots for minutes. | The brief | Not exercised | There were three runners. |
| Scripts finish several times faster. | The brief | Not exercised | These scripts are too short, and their quota too full. The fans' and votes' median gain was 1.8x to 2.1x, and none under a rate. |
| Weights and priorities; limits on tokens and waste; revoked tokens; teams' sandboxes and networks | teams.md, quota.md | Not exercised | |
| Idempotent steps; stored answers; timeouts in a stall; databases; local runs; backups and upgrades | The other pages | Not exercised | The `tasks` script's timeouts of 20 s never went off. |

### Where promises.md says less

Than the brief:

- The brief makes no exceptions to promises 4 and 5. The page lets the known issues break both.
- A step that is marked idempotent may be repeated, and so may the changes to files that the known issues list.
- A local run keeps one copy of a result. A response over 64 MiB is not saved, and a `prefetch` tool on a raw socket may read again.
- A run may park instead of finishing, and a live reader of a cut stream sees the start of two answers.

Than at `9f26cc19`:

- Every result was on two replicas before the script saw it. Now the start of a model's stream may be read sooner. The brief's own words still hold, if that start is not counted as consumed.
- An unused guess left nothing stored. Now it is deleted afterwards, and stays after some kills.
- A model call waited for every side effect with no `writes=`. A published or declared model now waits only for those that name its host or carry its key, so it can answer after its key was revoked.
- Marked and rehearsed commands may run early. A distant server is taken not to read this disk. A traced command can tell that it is traced.
- A side effect may wait for its run's early lookups, and a possible busy page is asked again. Both can miss promise 5.

## How it was checked

```sh
python benchmarks/outside_check/campaign.py record --seed 9201    # 7 to 10 minutes; also --cancellable and --rpm N
python benchmarks/outside_check/judge.py record --plant
```

The cluster had three zones, each with a store replica, an etcd member, a gateway, a relay and a runner, and one archive. Its quota was 40 slots.
All ran on seven cores of a 32-core machine, which other work kept at load averages of mostly 60 to 150.

Twelve users ran 13 new scripts for two teams and an operator, in the ratio 6:3:1, with a few scripts and sizes far commoner than the rest. A third team had the small budget.
The scripts have chains, fans, votes, branches, printed and gathered streams, reads after writes, commands, files, retried failures, threads and asyncio.
The users went by the HTTP API and `submit --wait`. They settled each park by what the server had seen. `Client` only set keys and fetched timelines.

Each campaign had the same 35 faults, in an order and with lengths that its seed drew. Each kind of node, and the primary, was killed, paused for up to 18 s, and drained.
Runners, gateways and relays were also frozen and then killed, and all of one role were killed at once. The primary and a standby came back with empty disks.
A whole zone was killed, paused, frozen and killed, and brought back with an empty replica and etcd member. Faults of the store overlapped those of other nodes.

The server's answers are truly random, and each has a serial. A script prints the serials that it consumed, and each side effect carries those so far.
Three runs in five also report each serial at once, by a route marked as telemetry, which shows what an abandoned attempt had consumed.
The judge imports nothing from lookahead. It runs each script under plain Python, and gives it an answer only once, and only for the request that the server had answered with it.
It caught all 31 lies that `plant.py` put in the record of seed 9202, such as a vote counted twice, a stale read, swapped side effects and a lost run.

| Seed | Quota | Runs | With several attempts | Parks | Most calls at once; in a minute | Waits behind guesses (longest) | Lookups sent again | Slowest chain |
|---|---|---|---|---|---|---|---|---|
| 9201 | Not cancellable | 698 | 106 | 8 | 35; 1,408 | 10 (0.49 s) | 23 | +0.8% |
| 9202 | Cancellable | 659 | 113 | 3 | 34; 1,414 | 1 (0.10 s) | 14 | +2.5% |
| 9203 | Not cancellable, `700rpm` | 281 | 74 | 3 | 26; 665 | 5 (4.85 s) | 0 | +5.6% |
| 9204 | Cancellable, `1200rpm` | 436 | 91 | 5 | 26; 875 | 0 | 0 | +2.8% |

## What broke

- **Promise 4.** 16 needed calls waited over 0.1 s for quota behind guesses. All but one came during a fault or within 8 s of its end. The three of over a second were under a rate, after a relay was killed or a gateway frozen.
  Another 16 calls waited up to 0.96 s for guesses with no slot at stake, which promises.md allows.
- **Promise 3.** 37 runs of `ledger` each sent a lookup again just after consuming its last occurrence. No such copy was used, and several came with no fault and no resume.
  A pass of the shadow that lags gives the lookup another key. [A test](../tests/early/test_still_open.py) shows it.
- **Promise 5.** A chain of eight calls of 2 s was timed under load, before the first fault, from its first request to its last answer. One of 24 was 5.6% slower than Python, under a rate.
  From its submit to its end, with the queue and start-up, each campaign's slowest was 8%, 16%, 52% and 21% slower.
- **A needless park.** A retry parks again at a side effect that was settled as done in the earlier run. That happened three times, and settling it again gave the right result. [A test](../tests/reproductions/local/retry_parks_at_a_settled_side_effect.py) shows it.

Of the other 16 parks, ten were at a request whose outcome was lost, five at a command that was cut short, and one at appends to a shared file.

### The rehearsals

Four campaigns before the last changes had 2,273 runs under 140 faults: seeds 9101 to 9103 at `b507c92a`, and 9104 at `7a2de454`. They too had no wrong result or repeated side effect.

- Seed 9101 had 77 waits behind guesses, of up to 5.2 s, nearly all after the three runners were killed at once. Seed 9102 had 44 under a cancellable quota, of up to 6.0 s, and the longest followed a relay that was frozen and killed.
  The counted campaigns had other seeds, so their lower counts do not show that this was mended.
- One live reader got the start of a cut stream, as documented. Three of six chains under a rate were 6% to 8% slower than Python.
- A team stopped at 600 of its 1,500 tokens when all gateways were killed. That fits the rule that what they had set aside counts as spent.
- The judge at first flagged two parks at a shared file. The manual allows both, and the judge now does. That was done before the counted campaigns.

### What this does not show

- Waits behind guesses come from the cluster's own timelines. The server's log cannot tell them from other waits.
- All nodes were on one machine's loopback, so no link was cut, all clocks agreed, and no unsynced write was lost. No disk went back in time.
- The limit of 1,200 requests a minute was not approached. No script used a provider's SDK.
- Each campaign ran once, and a rare failure can hide in 384 restarted runs.

## Earlier checks

Each was by a model that wrote none of the code. This file at `9e71088f` has them in full, with a review of the tests that had been replaced since `87f758e`.

| Commit | Runs | Faults | What broke, besides waits behind guesses and slow chains |
|---|---|---|---|
| `a3c532e` | 1,410 | 16 | A resumed script read the clock afresh, and its paused attempt was then given the first answer. Fixed. |
| `6e1299c` | 1,294 | 233 | Threads and tasks [asked again for consumed answers](bugs/tasks_ask_consumed_again.md). Fixed. |
| `dd589ef` | 1,067 | 97 | Nothing |
| `09f63f3` | 1,117 | 101 | A row was committed twice, since a paused runner woke while a settlement waited for it. Fixed. |
| `a2847cd`, `df7bf74` | 3,464 | 249 | Replay let C code call `creat` or `truncate` again. Fixed, though the tracer then still did not watch `link` or `symlink`. |
| `593949f6` | 3,418 | 204 | Nothing |
| `553fb1cb` to `f8a59537` | 1,791 | 205 | A paused runner [passed a rate](bugs/paused_runner_passes_rate.md), which is fixed. 13 of 148 runs in one campaign, as below. |
| `fb66739c`, `a3363e2d` | 635 | 81 | Nothing in these campaigns. Earlier ones and probes led to six bugs. |
| `4656f88f` | 772 | 65 | One request failed during an upgrade, as below. |

**The 13 of 148 runs are not explained.** At `f8a59537`, eight passed time limits of 60 or 100 s, two got a `TimeoutError` that Python does not, and three had not ended 90 s after the last fault.
That cluster shared its cores with another, and gateways restarted runs over 200 times. Overload is the likely cause, though limits and timeouts should leave such time out. It was not repeated.

### Method

Most of those checks used a load, server and checker that are not in this repository. Each node had its own network namespace, so links could be cut, and disks were also put back in time.
Its 13 scripts used the OpenAI SDK, short timeouts and PostgreSQL as well. Each attempt wrote down every result that it received, and the checker ran each script under plain Python on those results.

The first ones used `benchmarks/second_opinion`. It was written because the clients of `lookahead chaos` submitted an id again after losing the cluster, so a run that was accepted and then lost could pass.

### At `4656f88f`

That load ran on five overloaded cores, once through a rolling upgrade, and ended with the loss and restore of every replica. No result was wrong or lost, no side effect was repeated, and no quota or budget was passed.
Ten needed calls waited behind guesses, for up to 3.02 s. During the upgrade, [an old gateway could not read a new retry](bugs/old_gateway_cannot_read_new_retry.md).

### An open count of waits behind guesses

A model that tested the store ran the load campaign on a machine with a load of about 110, with a cancellable quota and seed 7743. At about `b518f847` it counted 77 needed calls that waited over 0.1 s behind guesses, for 0.36 s at the median and 10.9 s at worst.
The release had one, under partly different faults. With no faults the counts were 8 and 0, all in the first 5 s. A short repeat had 5, none of them for a slot.

Some of these may be side effects that [keep clear of their own lookups](busy-pages.md#side-effects), which the campaign does not count apart. That has not been shown. It needs both versions in turn on a quiet machine.
