# A quota's hard cases

Four loads wasted a quota or let one party's trouble spread. `tests/support/slot_cluster.py` runs the real gates, shares and admission on a virtual clock, with models of scripts.
It repeats the real faults: 10% of the slots idle beside waiting guesses, 38 s for a light team's run beside a batch (37 s on a cluster), and 1,728 live runs for 600 slots (1,470).
Figures are from that clock unless they say otherwise.

## Idle slots

On 66 machines, 500 of 5,000 slots idled while 1,200 guesses waited. We took that for slots stranded between gateways, which was wrong. In the model, under one point of the ten was stranded, and the rest were empty seats and the reserve.

The average is also fixed by the work: needed calls of 83% and waste of 7% leave 11% idle under any rule. What a rule changes is the room that guesses may use, 90% here, and so how long their line gets.
So the table counts as *usable* no more idle slots than there are guesses waiting. It has 834 slots at six gateways that beat as seldom as 36 do, a nominal load of 0.89, and two seeds of about 30,000 calls (`benchmarks/spare_slots.py`).

| Rule, by itself | Median speedup | Idle while any guess waits | Usable | Guesses waiting | Needed calls behind guesses |
|---|---|---|---|---|---|
| Before | 4.11, 4.29 | 11.3%, 10.1% | 5.4%, 7.7% | 91, 116 | 0 |
| No reserve | 4.29, 4.46 | 8.6%, 7.5% | 2.3%, 2.7% | 42, 38 | 0, but 1% of new runs wait 0.2 s for a seat |
| No reserve, and only two empty seats at a gateway | 4.30, 4.48 | 7.6%, 6.9% | 1.6%, 1.9% | 31, 30 | 80, 63, for up to 0.45 s |
| **The reserve on credit** | 4.22, 4.38 | 10.0%, 8.7% | 3.5%, 4.8% | 61, 65 | 0 |
| With that: no gateway keeps slots for its recent peak | 4.21, 4.36 | 11.2%, 9.6% | 3.7%, 4.9% | 64, 65 | 0 |
| With that: half of the spare slots stay in the store | 4.22, 4.39 | 10.2%, 8.9% | 3.4%, 4.7% | 60, 64 | 0 |
| With that: a gateway bids within 0.05 s of a burst, if its last beat is old enough | 4.23, 4.38 | 9.7%, 8.6% | 3.3%, 4.6% | 59, 63 | 0 |

The three ways of pooling gain nothing that shows, so none was kept. **The aim of 3% idle is missed.** Empty seats alone are 3%, and lending them gains 0.4% for one wait in 400 calls, which the fourth promise forbids.

On credit, a new run sits in an empty seat until the next call ends. That needs both empty seats and calls that keep ending, so the credit is the lesser of the two, and is gone a second after calls stop ending.

### Which guess goes first

| Among guesses with equal odds, on the old reserve | Median speedup |
|---|---|
| The program with the fewest slots, then its oldest run (before) | 4.11, 4.29 |
| The oldest run | 4.20, 4.34 |
| The guess nearest to its script | 4.16, 4.35 |
| The run with the fewest waiting | 4.23, 4.39 |
| The same, but guesses behind several unforeseen calls go last | 4.23, 4.40 |

A run waits for the last guess of its fan, so finishing a short rest saves most. Ranking all runs anew at each change is dear. As built, programs are compared by the rest of their next run, and a program's runs still go oldest first.
At a load of 0.93, with credit, that gave 4.14 and 4.44, against 4.14 and 4.45 for the full rule, and 4.03 and 4.32 before. At 0.83 no order matters.

## Teams beside a batch

No guess started while any needed call waited, and a batch keeps some waiting on purpose.

| Option | Outcome |
|---|---|
| Admit so few of the batch's runs that room is left | Not built. Its runs last minutes, so a team that comes later gets nothing for as long. And the batch would lose the reserve's 4% to 7%. |
| Always divide slots by weight, guesses included | Not built. 400 chains on 600 slots would slow by a third for another team's guesses, though nobody had to wait. |
| The same, only while needed calls alone fill the quota | Kept. The fourth promise now says so. Such waits count as waits for quota, not as waits behind guesses. |

What went wrong on the way:

- The state flickered as a batch landed, since seated runs take a moment to call. Under a cancellable quota, up to 205 calls then waited behind guesses. It now lasts 2 s, and none does.
- Admission at first left room for the other teams' guesses. That gained nothing, and was taken out.
- Runs that waited for seats counted nowhere, and a gateway took its part of the same free room several times between beats. Both now count: 779 live runs for 1,728.
- Calls that start together end together, so a team's first call waited 27 s beside a batch of 30 s calls, and 2.1 s on a cluster. A batch now leaves 2% of the slots while no calls end steadily.

With 600 slots, a light team's run takes 4.4 s, as alone, where it took 38 s. The quota stays 99.3% full, against 99.7%. With only 60 slots, a batch of ten minutes goes from 1.045 to 1.05 or 1.07 times its floor, since slots idle on their way between gateways.
On a cluster (`big_batch.py light`, one run on shared cores, before the last change above), such a run took 8.8 s against 8.5 s alone, and 37 s before. First calls came after 0.27 s in the median, and 2.07 s at worst.

## Lost runners

Lost calls' slots counted in no gateway's demand, and resumed runs lined up beside the others. Now lost slots come off the top before the division, and each is its own run's seat.

| Two thirds of 600 runs are lost, at 1,000 slots | Survivors' longest wait: median, worst | The lost runs' |
|---|---|---|
| Before | 4.3 s, 6.7 s | 4.1 s, 6.7 s |
| Now | 0 s, 0.5 s | 9.4 s, 13.9 s |

Keeping every survivor's seat empty was not built: one that sleeps would keep a resumed run out for a minute. So a seat is left for 2 s after each call.

**The slots themselves are freed no sooner.** The model ends most lost calls within 12 s, and their slots are held for 30 to 45 s. Freeing them by the measured spread of calls would come close.
But it is a bet that the lost calls are like the others, and losing it passes the quota. A frozen runner's connections stay open, so the calls that it sends may run on under a cancellable quota too.

## Guesses after a stall

Goodput had two levels, and the suspicion that guesses return slowly holds. Here 3.8 runs a second share 400 slots at three gateways, with real sessions. 165 guesses were in flight before.

| The provider | Guesses 10 s and 40 s later, before | Now | Refusals, before and now |
|---|---|---|---|
| Refuses all calls for 3 s | 0, 0 | 285, 167 | 54, 54 |
| Fails all with 503 for 3 s | 4, 0 | 295, 167 | 100, 100 |
| The same four times, 25 s apart | 0, 13 | 5, 192 (243 at 15 s) | 1,088, 519 |
| Refuses all for 15 s, twice | 0, 0 | 223, 233 | 1,935, 1,955 |
| Shrinks to 300 slots for good | 0, 0 | 128, 142 | 7, 12 |
| Shrinks to 55 requests a second | 0, 0 | 125, 128 | 8, 27 |

A large fleet always has a run that has gained nothing yet, so it always took the slowest steps. Chains were no slower with the quick return, within 0.5% at p99.
A second cause was a sum: each call that asked for a clear try added its time to the pause, and other gateways took that for a `Retry-After` of 18 s. It is now the longest of them.

## A slow provider

Live runs tripled, and their seats pushed the guesses out. Holding runs back whenever guesses wait would make a chain slower than plain Python. So a run is held only behind its own program's sure guesses, and for at most half of what such runs gain.
With a provider five times slower for a minute, live runs peak at 250 for 340, up to 107 are queued, and the median run takes 76 s for 85 s. So only part of the backlog stays queued.
On a cluster, the gateway with the lowest estimate of the gain took two thirds of all runs. It now leaves them to gateways that have fewer.
