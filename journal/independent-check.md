# An independent check

A model that wrote none of the runtime listed its promises, recorded clients and servers while nodes failed, and reviewed the
tests that had been replaced since `87f758e`. The current figures are in [benchmarks.md](../docs/benchmarks.md#the-promises-under-faults).

## What is promised, and how it was checked

| Promise | Source | Checked by |
|---|---|---|
| Output and exit code equal a sequential run's, each byte once | promises.md, 1 | Both checkers, by running plain Python on the same answers |
| Side effects come in order, at most once, and never from a shadow | promises.md, 2 | Both, in the server's log |
| A consumed result is not lost or asked again | promises.md, 3 | Both |
| The server never sees more than the quota | promises.md, 4 | Both: one with a cancellable quota, one without |
| An acknowledged run is not lost | runs.md | The second checker |
| A run parks only on a side effect in doubt, names it, and can be settled | promises.md, 2; resume.md | The second checker. `chaos` checks that a fault explains each park. |
| A replica with an old or empty disk catches up before it leads | cluster.md | By its effect alone: nothing acknowledged was lost after `wipe`, `rewind`, `amnesia` or a replaced machine |
| Needed calls never wait behind guesses; no script is 5% slower | promises.md, 4 and 5 | **Not checked here.** Neither record shows a wait. |
| Time to fail over; `settle` is refused while a runner is only paused | cluster.md, protocol.md | Not checked here |

## Why a second checker

Reading `chaos/check.py` and `chaos/load.py` showed these gaps.

- Its clients submit the same id again after losing the cluster. A run that was acknowledged and then lost before its first
  side effect would be made anew, and pass.
- Under `chaos load` it accepts any park. Under `chaos`, any gateway fault during a run, but for a drain, excuses any park of that run.
- It has no side effect by a raw socket, and its only commands are marked idempotent.
- It excuses a repeated question for 10 s after any gateway's fault.
- Short faults of a runner hit few runs: seven of them hit 2 of 351.

`benchmarks/second_opinion` has its own server, clients and judge, and no such excuses. Each side effect carries a hash of all that
the script has received, so one from a shadow or from a forgotten attempt shows at the server. Nine errors were planted in a good
record, and it found each: a doubled, a missing and a swapped side effect, a doubled line, an invented answer, a repeated
question, a lost run, a wrong exit code and too many calls. It does not see what an abandoned attempt received, which `chaos` does.

## Every campaign

Local ones ran on a busy 32-core machine, on commits from `2886e39` to `cc8e661`. The others had ten virtual machines, and both
loads at once, each on a cluster of its own.

| Where | Load | Faults | Runs | Parked | Broken |
|---|---|---|---|---|---|
| Local | `chaos --seed 101` | 9 of any kind | 159 | 1 | 0 |
| Local | `chaos --seed 102` | 15, of runners and the primary | 351 | 0 | 0 |
| Local | `chaos --seed 103 --no-cancellable` | 12: empty and old disks, power loss, takeover, drain | 266 | 2 | 0 |
| Local | The second checker, twice | 23 kills and pauses | 264 | 2 | 0 |
| VMs, `a3c532e` | `chaos load`; the second checker | 16 | 731; 679 | 0; 1 | **1**; 0 |
| VMs, `5ccc63a` | The same, with `errand` alone for `chaos` | 10 pauses of a runners' machine | 311; 449 | 0; 9 | 0; 0 |
| VMs, `18b041b` | As the first | 16 | 685; 927 | 2; 6 | 0; 0 |

After the first round on VMs, the second checker held each side effect for 0.6 s instead of 0.2 s, and submitted 3 runs a second
instead of 2. The last `chaos` record was judged at `dcf781e`, which changed only the checker, and which the replaced machine ran.
The checker before it would have flagged one run there, for the half line of a stream.

## What was found

**Promise 3 broke once, at `a3c532e`.** A runner was paused for 14 s, 0.15 s after its script had sent a prompt with the time in it.
The resumed attempt read the clock afresh and asked another question. The old attempt then woke, and was given the first answer.
Nothing left that attempt, so the output and side effects were right. Since `eec1663`, a script saves the reading before it takes such an
answer, and the store refuses that to a replaced attempt. It did not recur in 105 runs of that script that faults began again. It had
shown in 1 of 31, so that is some evidence, and no proof.

**A settled stream takes back output.** A client that followed the run has seen half a line that the final output lacks. The run
parks first, and [resume.md](../docs/resume.md#parked-runs) says so. It is still an exception to "each byte once".

**Two regressions showed when deleted tests were run again.** Both now park the run.

| Case | `87f758e` | When checked |
|---|---|---|
| A file that the run wrote is deleted before the resume, and then read | Written again | `FileNotFoundError`, exit code 1 |
| A replay appends another pickle to a file outside the run's folder | Parked | Exit code 0, with one value in the file and another in the script |

## The replaced tests

| Test | Change | As strict? |
|---|---|---|
| `chaos/check.py`, parks | A park at a database commit is excused during any fault. A drain excuses nothing. | Yes for the old scripts. The new excuse is wider than its description, which names only a runner's fault. |
| `chaos/check.py`, streams | After `test_chaos` failed on it, the unfinished last line of a run that parked in a stream may change. | Looser, to match the documented exception. Whole lines and other parks are held as before, and `test_checker` tests both. |
| `test_guesses` | A needed call may wait as often as a run waited for its seat. It was never. | **Looser.** A new run's wait behind a guess now passes too. Not restored. |
| `test_differential` | Two of h11's wordings for a bad chunk count as one. Three faults are skipped for aiohttp. | Looser, with cause: the plain client varies. |
| `test_adoption` | A side effect makes sure that the record is saved. | Yes |
| `faults/conftest.py`, the witness | Traces are opened past the record. | Yes. Otherwise replay would hide an attempt's lines. |
| `test_inputs` | Readings may be equal, and each must lie between two of the machine's. The size limit grows with the readings. | Stricter on truth. Looser on size, with cause: every reading is now real. |
| `test_parking`, `test_reported` | A resend parks only inside a tool. A large result passes through. Former parks assert plain Python's result. | Yes, under the new rules |
| `test_scripts` | The size-limit test is deleted. | Yes. `test_plain` compares the bytes, and `test_reported` counts one request. |
| `test_upstream` | Any of five unsent requests could fail as `ours`. | **No. Restored:** each has its own kind. |
| `test_alone` | Any number of resent guesses passed. | **No. Restored:** at most one. |
| `test_mutations` | Deleted with the heap watcher, though it tested the contract. | **No. Restored,** and passes. |
| `test_files`, a crash inside the undo | Deleted with the undo log. | **No. Restored** as kills inside a resume, and passes. |
| `test_files_elsewhere`, a differing pickle | Deleted. | **No. Restored;** see above. |
| `test_resume`, deleted outputs | Deleted. | **No;** see above. The run parks where it used to finish, which the changelog says. |
| `test_files_elsewhere`, another disk | The disk's identity is now faked. | Changed with cause. The old case, a database deleted on the same disk, now parks. |
| Other file tests, `test_threads`, `test_settings`, `test_unusual`, `test_unnoticed` | Parks became exact results. Tests of removed internals are deleted. | Yes, but three cases of `test_threads` in which threads race have no successor, and a park now names one file of several. |
| `test_signals` | The script clears frame addresses from its data. | Looser, with cause. Without that, the replay parks, where it used to finish. Addresses are a documented limit. |
| `test_fidelity` | 3 requests cannot go by the gateway, not 4. | Yes. The count is exact, and each is still compared with plain Python. |
| Both `test_identity` | Volatile headers go by exact name. A sleep parts lookups only. Hosted tools moved to `test_dialects`. | Yes |
| `test_polls` | Three unit tests of removed classes are deleted. | The end-to-end ones stay, and `test_waits` adds more. |
| `test_handoffs` | Waits for at least a wave. | Slightly looser, with cause. The final count is exact. |
| `test_private` | Looks for the command in the record, not a header. | Yes. That only shows that the record is not empty. |
| `test_gateways`, `test_node`, `test_storm`, `test_postgres` | They follow the move of live scripts, admission and migrations. | Yes |
| `test_page` | The parked run is now cut short in a command. | Yes for the page. A write of a process id, after which a settled run parked again, was taken out of its script and not checked here. |

`tests/data` tested only the deleted heap watcher, and was not read case by case.

## The check at `6e1299c`

These were the published results until the check at `96f54f0`.

A model that wrote none of the code checked clients' records under faults at `6e1299c`. Of 1,294 runs under 233 faults, none was lost,
no side effect was repeated, and no consumed result changed. **Promises 1, 3 and 4 broke,** as [listed below](#what-broke).

### Method

Each campaign had its own cluster of 3 etcd members, 3 store nodes, 3 gateways and 3 runners, each node in its own network namespace.
Several clusters ran at once on one 32-core AMD EPYC machine with Python 3.11, which other work kept at a load of 25 to 60.

One campaign was `lookahead chaos --seed 204`. The others used a separate load, server and checker, which are not in this repository.
Their 7 to 10 clients submitted 13 scripts under a quota of 40 slots, by `submit --wait` and by `Client`, and settled parked runs as an operator would.
The scripts use votes, chains, streams, thread pools, the OpenAI SDK with asyncio tasks, short timeouts, commands, files and PostgreSQL.

The server gives random answers and logs every request, and each attempt at a run writes down every result that it receives. The checker
imports nothing from lookahead. It runs each script under plain Python on those results, and compares output, exit code, side effects, rows and
files. It found each of 15 errors that were planted in a record.

### Runs and faults

| Seed | Load | Quota is cancellable | Faults | Runs | Restarted | Parks | Most calls at once | Promises broken |
|---|---|---|---|---|---|---|---|---|
| 201 | Nine scripts, with no SDK | No | 25 | 248 | 12 | 0 | 33 | 4 |
| 202 | The SDK, threads that stream, short timeouts, and model calls by `curl` | No | 21 | 142 | 16 | 1 | 34 | 3 |
| 203 | All 13 scripts | Yes, with 1,500 requests a minute | 28 | 123 | 17 | 0 | 37 | 4 |
| 205 | As 202, and thread pools; faults of runners and gateways | No | 48 | 114 | 54 | 5 | 33 | 3, 4 |
| 207 | All 13 scripts | Yes | 31 | 266 | 40 | 20 | 39 | 1, 4 |
| 208 | The SDK; kills of runners and scripts | No | 72 | 102 | 67 | 0 | 34 | 3 |
| 204 | `lookahead chaos`, with 30 slots | Yes | 8 | 299 | | 0 | | None |
| 206 | As 203, with no fault | Yes, with 1,500 requests a minute | 0 | 72 | 0 | 0 | 29 | None |

The separate load met faults for 150 to 170 s a campaign, up to two at once. There were 73 kills of a runner's scripts, 36 kills of a node, 31 pauses
(5 of them repeated), 27 cuts of the network (12 of them one-way), 23 power losses, 16 empty or old disks, 15 drains, and 4 power losses of
every node of one role. `chaos` also filled a replica's disk and shrank the provider.

### What broke

| Promise | What the record shows | How often |
|---|---|---|
| 1. A run equals a sequential run | A stream was being printed to standard error when all gateways lost power. After `settle --not-done`, the two words of the first answer stayed before the second answer. This is a [known issue](../docs/known-issues.md#output-after-a-resume). | 1 run |
| 3. A consumed result is never asked for again | After a resume, a script with a thread pool or asyncio tasks sent prompts again whose answers it had consumed. Where a timeline shows them, they are guesses at a second occurrence. The new answers were not used, so the cost is model time and tokens. [The cause](bugs/tasks_ask_consumed_again.md) is fixed in later code, on which the campaigns were not repeated. | 44 requests, in 14 of the 206 restarted runs, and in no other run |
| 4. Needed calls never wait behind guesses | Under a quota that is not cancellable, a needed call waited for up to 1.9 s. This is a [known issue](../docs/known-issues.md#quotas). | 22 waits of over 0.1 s |
| The same | Under a cancellable quota, it waited for up to 0.17 s. A slot rests for 0.1 s after a hang-up. | 33 waits of over 0.1 s |
| The same | Under a cancellable quota with a limit by the minute, it waited for 2.9 to 7.4 s. Each wait began while a node was cut off. | 7 waits |

The break of promise 3 also shows on one gateway and one runner. Killing the runner under scripts with thread pools gave it in each of 3 tries
of 24 runs, and 2 tries with no kill did not.

One run also failed with exit code 70 through no fault of its own. Four runners were killed under it in 16 s, and it was
[set aside](../docs/runs.md#a-script-that-kills-its-runner). It gave the right output once it was resumed by `Client.resume`.

### What held

- **Promise 1.** Every other run of the separate load had plain Python's output, exit code, rows and files. No read was stale, and each client got each byte once.
- **Promise 2.** Its 3,846 side effects came in order, once each, and none before its script had reached it. The 26 parks were in 18 runs. Each followed the loss
  of the node that was making a side effect (16) or receiving a stream (10), and each run finished after it was settled.
- **The rest of promise 3.** All attempts at a run received the same whole answers. 14 streams that were cut short were asked afresh. 4 clock readings were
  drawn afresh, before any answer that rested on them was consumed.
- **The rest of promise 4.** The server never had more calls than the quota.
- **Recovery.** In the separate load, every run had ended and every node was ready within 21 s of the last fault.

### What this check does not show

- Promise 5 was timed only on 14 chains of calls with no fault in force, from their first request. All were within 5%.
- Waits behind guesses come from the cluster's own timelines, not from the server's log.
- The busiest minute under the limit of 1,500 requests had 1,206, so that limit was not reached.
- In the separate load, all clocks agree and a power loss keeps unsynced writes. No script used gRPC, Redis, MySQL or MCP.
- All nodes shared one machine. The last check on ten virtual machines was at `18b041b`, where 1,612 runs met 16 faults and none was lost or wrong.

## The check at `dd589ef`

A model that wrote none of the code checked clients' records under faults at `dd589ef`. Of 1,067 runs under 97 faults, none was lost or wrong,
no side effect was repeated, and no consumed result changed or was asked for again. **[Promise 4 broke](#what-broke-1):** by the cluster's own timelines,
24 needed calls waited behind guesses for 0.1 to 0.26 s, and one for 2.27 s.

### Method

Five campaigns ran, at most two at once, on one 32-core AMD EPYC machine with Python 3.11. One was `lookahead chaos --seed 705`. The others used a separate load,
server and checker, which are not in this repository. Each of those had its own cluster of 3 etcd members, 3 store nodes, 3 gateways and 3 runners,
each node in its own network namespace.

Their 12 clients submitted up to 13 scripts under a quota of 40 slots, by `submit --wait` and by `Client`, and settled parked runs as an operator would.
The scripts use votes, chains, streams, thread pools, the OpenAI SDK with asyncio tasks, short timeouts, commands, files and PostgreSQL.

The server gives random answers and logs every request, and each attempt at a run writes down every result that it receives. The checker
imports nothing from lookahead. It runs each script under plain Python on those results, and compares output, exit code, side effects, rows and
files. It found each of 15 errors that were planted in the record of seed 701.

### Runs and faults

| Seed | Load | Quota is cancellable | Faults | Runs | Restarted | Parks | Most calls at once | Promises broken |
|---|---|---|---|---|---|---|---|---|
| 701 | Nine scripts, with no SDK | No | 25 | 235 | 29 | 2 | 34 | 4 |
| 702 | Eight scripts, with the SDK, threads that stream, short timeouts, and model calls by `curl` | No | 19 | 222 | 17 | 1 | 35 | 4 |
| 703 | All 13 scripts | Yes, with 1,500 requests a minute | 19 | 199 | 10 | 0 | 39 | 4 |
| 704 | All 13 scripts, with 27 cancels, each followed by a resume | No | 22 | 179 | 48 | 2 | 33 | 4 |
| 705 | `lookahead chaos`, with 30 slots | Yes | 12 | 232 | | 2 | 27 | None |

The separate load met faults for 170 s a campaign, up to two at once. There were 24 empty or old disks, 21 pauses (11 of them repeated),
17 cuts of the network (3 of them one-way), 8 drains, 4 kills of a node, 4 power losses of one node, 4 of all store nodes, and 3 kills of a runner's
scripts. `chaos` also killed all gateways at once, cut them all off, did both to the runners, and filled a store node's disk.

### What broke

| Promise | What the record shows | How often |
|---|---|---|
| 4. Needed calls never wait behind guesses | Under a quota that is not cancellable, a needed call waited for up to 0.26 s. This is a [known issue](../docs/known-issues.md#quotas). | 21 waits of over 0.1 s |
| The same | Under a cancellable quota with a limit by the minute, three waited for up to 0.19 s, and one for 2.27 s. | 4 waits of over 0.1 s |

All 25 came during a fault, or within 8 s of one. Nine more waits were under 0.1 s.

The wait of 2.27 s ended just after a drained gateway's share of the rate was freed. That fits the
[time for which a share is held](../docs/protocol.md#shares-of-a-quota): a limit by the minute is freed a minute later, even if the quota is cancellable.

**Not explained:** for 10 of the 25, among them all 4 under the cancellable quota, no timeline shows a guess in flight when the call was needed.
A wait for a seat at a gateway, which lasts up to 0.25 s, was counted as behind a guess in these runs if another gateway had spare slots. So the count may be too high.
The records cannot tell.

### What held

`chaos` found no broken promise. These figures are from the separate load's 835 runs.

- **Promise 1.** Every run had plain Python's output, exit code, rows and files. No read was stale, and each client got each byte once.
- **Promise 2.** Its 3,569 side effects came in order, once each, and none before its script had reached it. Four parks followed the loss of a gateway's
  disk while a side effect was under way. The fifth was at a command, in a run that was cancelled and whose runner was cut off. All five finished after `settle --done`.
- **Promise 3.** All attempts at the 104 restarted runs received the same whole answers, and no prompt reached the server after its last occurrence was consumed.
  13 streams that were cut short were asked afresh. Two clock readings differed between attempts, and no consumed answer depended on the earlier ones.
- **The rest of promise 4.** The server never had more calls than the quota.
- **Recovery.** Every run had ended and every node was ready within 65 s of the last fault. No run failed, and no node exited by itself.

### What this check does not show

- The machine was shared with other work, at a load average of 23 to 48, so its timings are rough.
- Promise 5 was timed only on 16 chains of calls before the first fault, from their first request. All were within 5%.
- Waits behind guesses come from the cluster's own timelines, not from the server's log.
- The server got 356 more prompts and searches than the scripts had occurrences of them. Each came before the last occurrence was consumed, as a dropped guess
  or a call cut short would, but they were not traced one by one.
- The separate load settled no stream, so no live reader got a stream's start twice.
- The busiest minute under the limit of 1,500 requests had 1,088, so that limit was not reached.
- The separate load never killed all gateways at once. That can stop model calls until [their shares are freed](../docs/protocol.md#shares-of-a-quota).
- In the separate load, all clocks agree and a power loss keeps unsynced writes. No script used gRPC, Redis, MySQL or MCP.
- All nodes shared one machine, and each campaign ran once. A rare failure can hide in 104 restarted runs.

`tests/faults/test_chaos.py` also plants three bugs in a copy of the source (consuming before saving, no fencing, and no start
gate), and the checker must find each. `tests/programs` kills seeded random programs at their calls, and holds them to the
same checks.

## After sealing, seats and lanes

A model that wrote no product code recorded 1,117 runs under 101 faults at `09f63f3`, on six new seeds. Two of those sealed their 415 runs after 3 s.
No result was lost, no output was wrong, and every run ended. 18 waits behind guesses were flagged, 14 of them under 0.3 s. On overloaded cores, 9 of 11 chains were 8% to 71% slower than Python.

**One row was committed twice,** as it can be at `e5b1c4a`. A paused runner woke and made its call while a settlement was waiting for it, and the
settlement was then accepted. It is now refused. So is the first settlement after a script has outlived the park, since the operator may have looked
just before it woke. An operator who was refused before, and so was told to bring the node back and look again, is not refused twice.

## After runners began to send calls

A model that wrote no product code checked `a2847cd` (seeds 7401 to 7406) and `df7bf74` (7407 to 7412): 3,464 runs under 249 faults, with slow nodes,
warned runners and lost zones. Two campaigns used a team's token. It did not check budgets, or that teams are kept apart. The machine was overloaded.

No consumed result changed, no side effect was repeated, the quota was kept, and every run ended. One live reader saw both tries of a settled stream, as documented.
82 needed calls waited over 0.1 s behind guesses, nine of them under a cancellable quota. The longest wait was 3.94 s. Of 44 chains, 4 were 5% to 11% slower than Python.

- **A probe lost lines of a file, with exit code 0.** Replay let C code call `creat` or `truncate` again, since the tracer watched neither. It now treats them,
  and `openat2`, as it treats `open`. It still does not watch `link` or `symlink`, which cannot replace a file.
- **Two runs of `lookahead chaos` failed,** since a printed stream parked when its runner was lost. That is [the price of the new design](who-sends-calls.md), and is not mended.

The check was not repeated after these changes.

## At the final source

A model that wrote no product code checked `593949f6`: 3,418 runs under 204 faults, of which 23 hit a whole zone. The machine was shared and overloaded.

| Check | Seeds | Runs | Faults | Parks |
|---|---|---|---|---|
| The campaign with its own checker | 7501, 7503, 7507, 7508 | 1,127 | 104 | 6 |
| The same with a team's token, sealing and lost zones | 7504 | 192 | 24 | 6 |
| Three teams' batches and retries, with a budget, sealing and lost zones | 7505, 7509 | 1,400 | 46 | 10 |
| `lookahead chaos` | 7506, 7510, 7511 | 699 | 30 | 0 |

No output was wrong, no consumed result was lost, no side effect was repeated, and every run ended. The quota was kept, though the batches' check did not look at it,
or at whether a park was needed. None of 26 chains was over 5% slower before the first fault. The campaign's checker caught all 15 lies planted in a record.

- **Promise 4 was broken.** In the first two rows, 82 needed calls waited over 0.1 s behind guesses, for up to 5.95 s. Seed 7501 had 54 of them. Under a cancellable quota there was one, of 0.11 s.
- **Batches.** All 1,120 rows came back in order. The 280 retries asked for no consumed answer again. The results were the same once 1,390 of the runs were sealed.
- **Teams.** All 960 requests for another team's run or batch were refused. No row saw another team's key, another run's `/tmp` or the cluster's files.
- **Budgets.** A team with 20,000 tokens stopped at 18,600 and at 19,100 by the server's count, and finished once the budget was lifted. Reported usage was up to 1.2% under the server's count.

Two rehearsals at `ebe54174` are not counted above. Seed 7501 had 126 waits, of up to 11.8 s. Three runs parked on a stream cut off by a lost runner. Live readers of two saw both tries,
and their saved standard error kept the runtime's notice of that. No counted run met this known issue, which does not show that it has gone. With seed 7502, the checker's own operator
had a side effect sent twice: a script raised after a settlement, its second park had no `call_id`, and the operator, finding no such call, settled it as not done. The operator was corrected.

Not checked: weights and priorities, limits by the minute, budgets in money, revoked tokens, a bucket, backups and restores, local runs and batches, and speed beyond those chains.

One change to the source followed: runners [no longer keep output back](who-sends-calls.md#keeping-output-back-lost-it).

## From `553fb1cb` to `f8a59537`

A model that wrote no product code recorded 1,791 runs under 205 faults. No confirmed result was lost, and no side effect was repeated.
**Promises 1, 4 and 5 broke.** The clusters had five cores of an overloaded machine, and each node had its own network namespace.

- **The recorded load** has random answers, and runs each script under plain Python on the results that it consumed. An operator and two teams use commands,
  `Client` and HTTP, while nodes and zones are killed, paused, cut off, drained and given old disks.
- **The seeded load** is new. Its 13 scripts have timeouts of 6 to 20 s, and their output, files and side effects must equal plain Python's. Clients cancel, retry, settle
  and raise time limits, and an operator changes budgets and quotas. Its checker was not tried on planted errors. Neither load is in this repository.

| Load and seed | Commit | Runs | Faults | Side effects | Waits behind guesses (longest) | Chains over 5% slower | Other faults found |
|---|---|---|---|---|---|---|---|
| Recorded 7101, `900rpm` | `553fb1cb` | 230 | 22 | 550 | 3 (42.3 s) | 2 of 2 | 903 requests in a minute |
| Seeded 1 | `553fb1cb` | 135 | 21 | 659 | 104 (7.7 s) | | One `ConnectionError` |
| Seeded 2 | `553fb1cb` | 139 | 31 | 724 | 54 (5.3 s) | | None |
| Seeded 3, links down and connections reset | `553fb1cb` | 131 | 20 | 665 | 224 (5.2 s) | | One `ReadTimeout`, not traced |
| Recorded 7202, with a restore | `dccb8a7f` | 304 | 29 | 826 | 31 (0.31 s) | 8 of 9 | One team's usage had 1,186 of 1,210 calls, not traced |
| Recorded 7203, cancellable | `02f48404` | 391 | 25 | 1,096 | 1 (0.19 s) | 2 of 3 | None |
| Seeded 5 | `bc607a9d` | 141 | 17 | 660 | 221 (5.4 s) | | None |
| Recorded 7204 | `f8a59537` | 172 | 24 | 411 | 3 (0.42 s) | 3 of 5 | None |
| Seeded 4, on the same cores as 7204 | `f8a59537` | 148 | 16 | 680 | 5 (2.6 s) | | **13 runs differed or had not ended** |

Waits come from the cluster's own timelines: those over 0.1 s in the recorded load, and over 0.05 s in the seeded one. The restore revoked the teams' tokens, as documented,
so the checker flagged their 157 runs and could not compare them. The operator's 147 were unchanged.

**Teams, at `0272c9fd`.** Three teams' 36 further runs met 5 faults, none of which killed a gateway. Usage equalled the server's log (480, 484 and 488 calls), and a budget of 20,000 tokens stopped at 20,000.

**Six bugs were shown by scripts with controls.** Five of those scripts pass at `bc607a9d`: a repeated batch ignored new data, calls that waited for slots passed a new budget, a side effect
failed on a connection that the runtime had left idle, usage missed a stopped gateway's streams, and a row over its time limit could not go on. [A paused runner passes a rate](bugs/paused_runner_passes_rate.md), which was fixed later.

**Seed 4 is not explained.** Eight runs passed time limits of 60 or 100 s, two got a `TimeoutError` that Python does not, and three had not ended 90 s after the last fault.
Its cluster shared its cores with another, and gateways restarted runs over 200 times because a runner was slow or stopping. One run sent nothing for 171 s, and then passed its limit of 100 s.
Overload is the likely cause, though limits and timeouts should leave such time out. It was not repeated, so a regression since `bc607a9d` is not ruled out.

## At `fb66739c` and `a3363e2d`

A model that wrote none of the code recorded 635 runs under 81 faults. No confirmed result was lost, no side effect was repeated, and no output was wrong.
**Promise 4 broke:** 11 needed calls waited over 0.1 s behind guesses, by the cluster's own timelines.

The load is the recorded one above, on six cores of an overloaded machine. It gained futures' and asyncio's timeouts, SQLite beside commands, a budget that is
spent and raised, and a restore in mid-load. The checker caught all 23 errors planted in an earlier record. Neither is in this repository.

| Seed | Commit | Load | Runs | Faults | Restarted | Settled | Results | Side effects | Waits behind guesses (longest) |
|---|---|---|---|---|---|---|---|---|---|
| 8301 | `fb66739c` | A budget, two restores | 195 | 27 | 92 | 41 | 3,883 | 576 | 1 (0.18 s) |
| 8302 | `fb66739c` | Cancellable, `700rpm` | 172 | 28 | 53 | 2 | 3,190 | 420 | 7 (4.81 s) |
| 8303 | `a3363e2d` | A budget, two restores | 268 | 26 | 63 | 14 | 6,061 | 730 | 3 (0.26 s) |

The server never had more than its quota, no budget was passed, and usage was within 1.8% of the server's count. All 463 runs of 8301 and 8303 were unchanged after every replica was lost and restored.
Three live readers got the first try of a cut stream, as documented. Only two chains were timed, both within 5%, and the limit by the minute was not reached.

Nine earlier campaigns from `6acdadd8` on had 2,203 runs, two of them through a rolling upgrade from `86da5a3f`. They too had waits behind guesses, and six chains were over 5% slower.
One ended with 42 runs still behind its limit of 300 requests a minute. These campaigns and separate probes led to six bugs, each shown by a script with a control:

| Bug | At `a3363e2d` |
|---|---|
| During an upgrade, a new gateway answered good HTTP requests with 400. | Fixed |
| Answers in Brotli passed a budget six times over. | Fixed |
| A stall or a move, with a wait for a slot, ran out a script's timeout. | Fixed |
| The same sets off a `threading.Timer`. | A known issue |
| Budgets miss unmarked calls by `http.client`, or with an iterator as their body. | A known issue |
| After `cancel` and `resume`, one write to standard error is in the logs twice: in 5 of 72 runs that log every 3 ms. It is written before its count is noted. | Open. Shown at `af135bce`, and not among the known issues. |

Not checked: expiry, weights and priorities, budgets in money, an existing PostgreSQL, clocks that differ, lost unsynced writes, and several machines.

## At `4656f88f`

A model that had written none of the code ran the recorded load again, on five cores of an overloaded machine. Nodes and zones were killed, paused, cut off, drained, and given old or empty disks.
The checker caught all 23 errors planted in the first record. Neither is in this repository.

| Seed | Load | Runs | Faults | Restarted | Results | Side effects | Waits behind guesses (longest) |
|---|---|---|---|---|---|---|---|
| 311 | Plain | 254 | 22 | 56 | 5,953 | 703 | 1 (0.15 s) |
| 312 | A budget, two restores | 222 | 19 | 75 | 5,291 | 615 | 6 (3.02 s) |
| 313 | A rolling upgrade from `86da5a3f` | 296 | 24 | 79 | 6,149 | 832 | 3 (0.25 s) |

No result was wrong or lost, and no side effect was repeated. No quota or budget was passed, and usage was within 1.1% of the server's count. All 772 runs were unchanged after every replica was lost and restored.
One live reader got the first try of a cut stream, as documented. Fourteen chains were timed, all within 5%. One report of too many live rows was the checker's mistake: it counted two replaced scripts on a paused runner.

[One bug](bugs/old_gateway_cannot_read_new_retry.md) is new and open. During the upgrade, a gateway of `86da5a3f` answered four requests for a retry with 400 and a `TypeError`, since it cannot read the heading of a retry that a new gateway has made.
A later repeat gave that same retry.

Five earlier campaigns from `f244626c` on had 1,277 runs. They too had waits behind guesses, and rows that were settled one by one after a restore passed `--max-live`.
Probes of the operator's commands found eight bugs, and two more in their fixes. Nine are fixed, and [one is open](bugs/restore_forgets_live_script.md).

Not checked: expiry, weights and priorities, budgets in money, an existing PostgreSQL, clocks that differ, lost unsynced writes, and several machines.

## An open count of waits behind guesses

A model that tested the store ran the load campaign on a machine with a load of about 110, with a cancellable quota and seed 7743. At about `b518f847` it counted 77 needed calls that waited over 0.1 s behind guesses, for 0.36 s at the median and 10.9 s at worst.
The release had one, under partly different faults. With no faults the counts were 8 and 0, all in the first 5 s. A short repeat had 5, none of them for a slot.

Some of these may be side effects that [keep clear of their own lookups](busy-pages.md#side-effects), which the campaign does not count apart. That has not been shown. It needs both versions in turn on a quiet machine.
