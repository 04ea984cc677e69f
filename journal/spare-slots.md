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

Here five teams submit 1.5 runs a second in all, beside a batch at 600 slots. Such a run takes 4.3 s alone.

| Option | Their median run | Slots in use | Outcome |
|---|---|---|---|
| Before | 38 s | 598 | |
| While needed calls fill the quota, a team's guesses get its share before the batch's needed calls | 4.4 s | 596 | Built, and taken back: it breaks the fourth promise. On a cluster, `big_batch.py light` gave 8.8 s for 8.5 s alone, and first calls within 2.07 s. |
| Admit less of the batch, leaving the others' peak of two minutes | 4.9 s | 562 | One burst would keep half of the quota from a batch of chains for minutes. |
| The same, leaving their mean of 20 s and three roots of it | 5.5 s, and 7.6 s as it lands | 564 | Too tight at 200 slots: 30 s. |
| **The same, with a mean that rises in 4 s, and four roots** | 4.8 s | 560 | Kept. |

**The batch misses 1.05 times its floor while other teams guess:** 560 of 600 slots is 1.07. Guesses can start only while the reserve is free, so that idles. With no other team's guesses, a batch of ten minutes at 200 slots takes 1.043 times its floor, against 1.044, with 264 live runs for 1,280.
**A team that comes after the batch** runs in order for about 130 s, which is as long as the batch's runs last, and then takes 5 s. Both are the price of the promise.

What else we found:

- Runs that waited for seats counted nowhere, and a gateway took its part of the same free room several times between beats. Both now count: about 750 live runs for 1,728.
- Calls that start together end together, so a team's first call waited 27 s beside a batch of 30 s calls. Keeping 2% of the slots from the batch cured that, but the batch's calls then waited while guesses were out. It was taken back.

## Lost runners

Lost calls' slots counted in no gateway's demand, and resumed runs lined up beside the others. Now lost slots come off the top before the division, and each is its own run's seat.

| Two thirds of 600 runs are lost, at 1,000 slots | Survivors' longest wait: median, worst | The lost runs' |
|---|---|---|
| Before | 4.3 s, 6.7 s | 4.1 s, 6.7 s |
| Now | 0 s, 0.5 s | 9.4 s, 13.9 s |

On a cluster with 400 of 600 runs frozen at 1,000 slots (one run on shared cores, with sessions still at gateways), the survivors' worst delay was 0.1 s in the median. But 15 of 200 passed 2 s, the worst 3.1 s.
The lost runs waited 36 s, and up to 743 slots idled until about 44 s.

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

## What a second look found

A model that had not written these rules tried them with small quotas, many teams, uneven weights and batches of chains.

| Load | As first built | Now | What changed |
|---|---|---|---|
| 3,000 runs land on 600 idle slots, at 2, 3 and 6 gateways | 275 to 543 needed calls wait behind guesses, for up to 1.2 s | 0 | The batch holds its guesses while it lands |
| Chains beside five teams that guess, at 40 slots | No run of the batch ends in 120 s, and 44% of the slots are in use | 100% in use | No room is left below 150 slots, and a batch always keeps its own share |
| Chains beside one run every 40 s, at 8 slots | 48% in use | 100% | The same |
| Chains beside 25 such teams, at 160 slots | 47% in use, with only the changes above | 67% | The room above the teams' means is at most an eighth of the quota |
| A batch beside one team, at 200 slots | 3 needed calls wait up to 0.07 s, on one seed of three | 0 on four | While the reserve is lent, a gateway adds no more of a batch than it has free slots |

**The landing was an old fault.** With the same model of claims, the code before these rules had 293 to 438 such waits, of up to 9.5 s.
One gateway's first runs filled the quota with guesses before the others' runs had asked for seats. Holding guesses for as long as a queue is long would cost a batch with few runners all its lookahead,
so they are held only while the live runs grow fast enough to fill the quota in 30 s. A batch that permits let in more slowly can still wait behind its own guesses.

**The batch starved** because the reserve came out of its share alone. In a small quota the other teams now run in order beside a batch, as they did before.
At 600 slots, the other teams' median run is still 4.8 s, with 561 slots in use.

We also tried to end the credit while a batch runs. That left 10.7% of 200 slots idle, against 8.5%. Bursts of 14 single runs at 400 slots waited behind no guess, with credit or without.

On a cluster of two gateways, a batch of 90 and another team's runs all ended well while the quota went from 2 slots to 1, 8, 2 and a rate alone, and a gateway restarted. No limit on slots was passed.
Two loads then ran once each, on cores so crowded that the load's own loop was a second late, so their times show little. Neither passed the quota, and both missed their limits.

- `big_batch.py light 20000` kept to about 480 live runs. The other teams' median run took 28 s as the batch landed and 20 s beside it, against 9 s alone.
- `provider.py slow` kept its backlog queued: 183 live runs and 163 queued at the end of the slow minute. A run's worst delay was then 12.8 s. **The backlog still went mostly to one gateway,** which had 335 of 460 runs. We have not found why.

`many_quotas.py` also missed its limit of 1.25, in one run on cores that were less crowded: a median run took 13.3 s under 50 quotas and 9.2 s under one. The code before these rules was not run beside it.
