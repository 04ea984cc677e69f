# Who sends a cluster's calls

## The problem
Every byte of every call passed through a gateway. So a gateway's loss cut its streams and locked its share of the slots for
63 s, a planned restart cut streams at 120 s, and a realistic script cost a gateway 1 to 2 s of CPU. The aim is 0.54 s:
160,000 scripts an hour on 24 cores.

All figures here are from one run each, on four cores of a shared machine whose load was often over 100. None had a wrong answer.

## The two designs
The gateway still decides everything about a try. It only orders the runner to hold the connection, with the same client
(`upstream/`). The runner keeps a try's parts, so a new gateway is given them again, under the same numbers.

The faults freeze nodes under 60 chains of 4 s calls, half of them streamed, with 75% of a quota needed that is not cancellable.
"Before" also lacks the same day's faster detection of lost nodes, so those rows do not show this change by itself.

| Seconds lost: median, most | Gateways send | Runners send |
|---|---|---|
| A gateway is lost | Before: 6 moved (5.8, 6.4), 5 restarted (8.3, 8.6) | 11 moved (0.3, 1.5), none restarted |
| A zone is lost: runs that lived | Before: 8.3 to 14.0, 16.2 | 1.5 to 1.7, 4.3 |
| The same: runs that restarted | Before: 16.5, 22.7 | 9.3, 14.8 |
| The same: calls in flight, of 57 | Before: 49 for a minute | 54 to 58 after 10 s |
| **A runner is lost** (same commit) | **2.1, 4.2** | **6.8, 8.2** |
| Both gateways restart under a stream of 280 s | Cut at 120 s, as reported | Whole |

| Same commit | Gateways send | Runners send |
|---|---|---|
| `benchmarks/gateway_cpu.py`, at 7,100 scripts an hour: a gateway's CPU for a script | 0.37 s | 0.25 s |
| The same: parts for a script | 555 | 321 |
| 11 real scripts, realistic profile, `--scale 0.2 --work 0`: a gateway's CPU for a script | 1.45 s | 0.91 s |
| The same: the runners' CPU | 4.3 s | 4.7 s |
| The same: median speedup; worst | 3.83x; 0.95x | 3.84x; 0.96x |

**Whoever holds a connection takes it along.** No design saves a stream from both losses, and a third machine would only add a
third. A lost runner's call is now asked again, its slot rests for the longest call, and a script that had printed the start of
a stream parks where it used to resume. Runners won since a gateway carries some 40 runners' runs, since a lost zone costs less,
and since gateways were the limit on throughput. A runner that is warned before it goes loses nothing: its tries go on for the
resumed runs. Where runners vanish often, the other design is better. So it stays as `sends_calls = false`, and
`who-sends-calls/gateways-send-all.patch` makes it the default.

## Guesses under a cancellable quota stay with gateways
A frozen or unplugged runner hangs up on nothing, and its server works on. Freeing those slots in 5 s would pass the quota, and
keeping them would hold needed calls behind guesses. Only another machine can hang up. The price is that such a guess, once the
script reads it, still dies with its gateway. `who-sends-calls/runners-send-cancellable-guesses.patch` is the other way, which I did not run.

## Freeing a lost gateway's share
| Option | Verdict |
|---|---|
| Move each adopted call's slot to its new gateway | Not built. Most 4 s calls have ended by then, and the rest of the share stays locked. |
| Free what runners do not report | Unsafe. A gateway that is cut off with its zone can spend its whole share on runners that nobody hears. |
| Counts for each runner in the beat | Every gateway would read them all, many times a second, and a burst would wait for a beat. |
| **A ledger, written before it is exceeded** | Growth waits for one commit, and through a stall of the store. Each script has room for one call. |

An adopted try needs no new slot: it stays in the lost share until its runner says that it has ended. Shares of a rate are still freed by time.

## A gateway's CPU
The floor is in the bytes. Decoding, packing and compressing a part of 6 KB takes 13 us, and decoding a prompt of 60 KB takes 2 us. That
is under 0.01 s for a script. The rest is Python's cost for each message and transaction, and the profile is flat: no function has 10%.

- **Transactions are shared only under load.** The stand-ins cost 0.60 s each at 460 an hour, and 0.25 s at 7,100. So 32 real scripts, which
  arrived over 100 s, cost 1.92 s each before and 1.25 s after, and neither says what a full gateway spends. Real scripts cost 1.5 to 2.1 times the
  stand-ins at such low rates, which suggests 0.4 to 0.5 s on a full gateway. That is an estimate: real scripts at that rate need over 20 cores.
- **Fewer parts.** stream-cost.md held that longer batches break the promise of 5%. They do only for a script that acts in the middle of a stream.
  `runner/leeway.py` measures that cost, and allows batches of a quarter of the call's age while it stays under 2%. That is the fall from 555 parts to 321.
  I did not time it apart from the move of the connection.
- **Weighing a prompt** was a fifth of the profile. For 60 KB, ruling out media first cut `size_of` from 209 to 82 us, and not writing JSON cut
  `prefixes_in` from 118 to 13 us. Both columns above have this. Prompts still travel to the gateway, which may have to send them.

I had expected reading the streams to be most of a gateway's work. It was about a third.

## Heartbeats
A runner beat to every gateway once or twice a second. Now four of its idle links get each beat, and a beat says how long the next may take.
By calculation, 1,000 idle runners send 24 gateways 8,000 beats a second, where they sent 24,000 to 48,000. A link with a run still
beats twice a second, so those grow with the runs. The price is that a gateway learns of an idle runner's room or silence up to 2.5 s later.

## What the seeded schedules found
Some reads were still asked twice. A gateway that was fenced, or had already let go, dropped the tries that its successor would have adopted.

## On a machine of its own
180 chains of 4 s calls took turns with `e5b1c4a`, on eight cores. Each cell has three runs' median seconds lost. The release's figures are flattered by
about a second: its untouched runs read -0.9 s, since it overlapped a call with the side effect before it, which the [eras](model-eras.md) now forbid.

| | `e5b1c4a` | `4eeb26d` | `6a61c84` |
|---|---|---|---|
| A lost runner's runs | 3.6, 3.2, 3.2; then 3.3, 2.5, 2.4 | 10.2, 11.8, 12.2 | 6.5, 6.5, 6.8 |
| A lost zone's restarted runs | 11.9, 11.6, 10.8; then 12.7, 12.2, 11.2 | 13.9, 14.6, 14.5 | 9.8, 9.4, 10.0 |
| A lost gateway's moved runs | 5.3, 4.8, 4.5 | 0.4, 0.9, 0.5 | |
| A slow runner: the most that a run lost | 8.8, 7.4, 7.3 | 11.2, 13.9, 12.3 | |

Between those two commits, resumes were spread over the runners, and chains stopped getting lanes, which had doubled their CPU. The two were not timed apart.
I first suspected the warm interpreters, wrongly. What is left of a runner's loss is about 2 s to notice it, 0.5 s for its lease, 1.25 s for a folder that
the frozen script still holds on the same machine, and the part of the call that had run, 2 s on average. So this design cannot reach 4 s with calls of 4 s.
With runs this short, leaving a slow runner cost more than staying. That was not timed again.

## A stream stays with the gateway until its place has proved safe
The release resumed a printed stream after its runner's loss, and the design above parked it. Now a runner sends a stream only from a line that has
gathered one without printing or acting (`runner/habits.py`), and keeps back what is printed during it. The price is that first streams and printed
streams die with their gateway again, as in the release. The tables above are from before this change.

In one run of `faults_at_peak runner 90 12` on a shared machine, a lost runner's runs lost 4.7 s at the median and 8.9 s at most. At `1630ba8d`,
`lookahead chaos` kept every promise over 146 runs and 8 faults of runners and gateways, with one park. Its checker no longer excuses a stream's park by a lost runner.

`who-sends-calls/ask-again.patch` asks a lost runner's model calls again while their scripts restart. It came too late to be tested, and is left out.

## No printed stream can outlive every single loss

A server sends the rest of an answer down one connection, which ends on one machine. The providers' usual streams cannot be taken up on another, and a second
request gives other words. So the loss of that machine parks a script that has used the start. A second runner as the sender would pass both tests, of the gateway's
death and of the runner's, and fail as often at a third. What can be chosen is the machine. 86da5a3f chose the runner. The gateway is chosen now, since the loss that
has to be survived is that of 2,000 runners at once. A stream on a gateway that is only paused or cut off is not lost, and [its rest is now fetched](bugs/paused-gateway-cuts-printed-stream.md).

`test_cut_short.py` has two tests whose scripts print the same stream. One kills every gateway, the other every runner, and both want the first answer's rest. The sender is chosen before the kill,
so no rule passes both while a gateway or a runner holds the connection. These other ways were ruled out by reasoning:

| Way | Fault |
|---|---|
| If only output followed, supersede it and ask again | That asks again for a consumed result, against promise 3. It is `settle --not-done` with no operator, and the test of a waiting submit that has missed a settlement shows the result: the reader has the first words, and fails. |
| Give a script no word before the last has come | It ends streaming, and a script that leaves a stream early would wait for all of it. |
| Ask again, and go on if the second answer begins as the first did | Providers put a new id in each answer, and a sampled one has other words, so it would nearly always park all the same. |
| Hold connections in a process beside the node | It passes tests that kill processes, and still dies with its machine. |

Both senders have now been built against today's tests. `b2e58f0f` gave streams back to the runners, and was undone.

| The sender | Its gateway is killed | Its runner is killed | What else follows |
|---|---|---|---|
| The runner, as at 86da5a3f | Goes on | Parks | `lookahead chaos` has to accept that park. |
| The gateway | Parks | Goes on | Some runs park that 86da5a3f finished. |

The gateway stays. Runners are the machines that are expected to vanish, many at once, and a gateway that is only drained, paused or cut off loses no stream.

## Keeping output back lost it

A model that tested the change cancelled a run while its runner kept printed words back, and they never reached `logs`. So that part was deleted (`f8035ae` has it).
A stream that is printed at a line which had only gathered them now parks if its runner dies. Its two passing cases became expected failures, and a test of the cancel was added.
