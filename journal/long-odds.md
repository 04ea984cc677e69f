# Guesses at long odds, and the limits that held back likely ones

## The problem
At full size `screening` got 5.5x of 16x, `ticket_triage` 8.7x of 14.5x and `tree_of_thought` 5.1x of 8.7x, and extra model time may be 12% at most.
Real runs are too dear to compare many rules: 7 s of CPU each, and a paired difference varies by 7% to 16%. So the rules were compared in a model. It has the real `Policy` and `Waste` on a
virtual clock, the realistic latencies and prompt sizes, and a shadow with no lag that samples 32 worlds from the true odds. Four programs copy workloads. Three more
were written for the check: a knock-out cup, drafts that are redone until they pass, and a shortlist in two rounds. They were in the sweeps too, but the last table has fresh seeds.

## Where they wait
Speedup and extra model time, in the model, over 24 seeds.

| | Tree | Screening | Triage | Research |
|---|---|---|---|---|
| A first run | 5.87x, 30% | 5.14x, 40% | 5.20x, 3% | 3.96x, 2% |
| After one good run | 6.55x, 39% | 7.03x, 46% | 10.11x, 13% | 5.99x, 5% |
| The same, and certain guesses pass the limit on wasted tokens | 6.58x, 38% | 7.28x, 46% | 10.27x, 14% | 5.99x, 5% |
| No hard limits | 6.79x, 41% | 10.38x, 71% | 12.31x, 49% | 5.99x, 5% |
| No hard limits, and no doubtful guesses | 5.08x, 0% | 4.11x, 0% | 10.73x, 0% | 5.77x, 0% |

So first runs cost most ([what-is-known-of-a-program.md](what-is-known-of-a-program.md)), and then the hard limits. The third row breaks the documented limit, for 1%. It was not taken.

## The limits
Means over all seven programs, 18 seeds. Each row adds to the one before.

| | Speedup | Extra | Screening |
|---|---|---|---|
| As it was | 7.11x | 29.5% | 7.13x |
| Start as wide as the largest of recent runs, not the last | 7.16x | 29.1% | 7.29x |
| Judge wasted tokens against what those runs consumed | 7.25x | 28.9% | 7.75x |
| Doubtful guesses may use the proven number of calls, and sure ones a quarter more | 7.62x | 32.9% | 8.96x |

The last row lets a script that dies at once waste a quarter more calls, so it was cut back: sure guesses keep the proven number, and doubtful ones get 85% of it.
The bound on all tokens that are wasted or unconfirmed has not changed.

## The floor
With the last row's limits, 24 other seeds.

| Stale floor; budget | Speedup | Extra | Tree |
|---|---|---|---|
| 0.1; 35%, as it was | 7.50x | 32.3% | 6.79x, 38% |
| 0.3; 60% | 7.57x | 23.5% | 7.02x, 29% |
| 0.3; 60%, and a patience of 3 | 7.52x | 19.2% | 6.85x, 24% |
| 0.4; 60% | 7.44x | 18.1% | 6.68x, 23% |
| 0.3; 60%, and lower first floors | 7.65x | 26.8% | 7.22x, 41% |
| A floor that rises with the older calls still in flight | 7.43x | 19.9% | 6.74x, 21% |
| **0.3; 50%** | 7.53x | 23.4% | 7.02x, 29% |

Calls under 0.3 were over a quarter of the waste and saved nothing, since they used up the budget that likely calls then needed. I expected the count of older calls to show which guesses are on the
critical path. It was no better than the clock. The floor still falls to 0.1 behind a call that takes over four typical times, for about 2 points of extra time at most.

## As shipped
| Model, 30 fresh seeds | Tree | Screening | Triage | Research | Cup | Drafts | Shortlist |
|---|---|---|---|---|---|---|---|
| Before | 7.05x, 34% | 6.99x, 36% | 9.70x, 14% | 5.70x, 4% | 5.81x, 49% | 6.64x, 17% | 8.36x, 31% |
| After | 7.06x, 25% | 8.08x, 43% | 10.45x, 11% | 5.69x, 4% | 5.75x, 29% | 6.70x, 12% | 8.29x, 17% |

Real local runs, warm, side by side on three nearly full cores, at 0.5 to 0.6 of real time. Prompts were long, and went through httpx. The judge passed all.

| | Pairs | Before | After | Time |
|---|---|---|---|---|
| tree_of_thought | 12 | 6.09x, 37% | 5.94x, 23% | +2.5% ± 2.0 |
| screening | 4 | 5.79x, 40% | 7.81x, 63% | -30% ± 8 |
| ticket_triage | 4 | 10.11x, 20% | 9.66x, 8% | +4.5% ± 3.6 |

Six other workloads, three pairs each, did not change: +0.3% ± 0.9 in time. From these runs, the mix of `lookahead bench` would take about 13% extra model time with slots to spare, where it took 14%.

**The tree is no faster, only cheaper.** No rule in the model passed 7.3x of its 8.7x. A straggler that wins a place has to be waited for, with its own children.

## Trials
An experiment capped trials at 0.4 s of CPU, and 0.15 s more for each hit. A cap in seconds depends on the machine, and a cap for the whole run leaves nothing for a late filter.
So each place gets 16 trials, and each hit earns one. In the tree's runs above, all CPU went from 7.09 to 6.53 s, with the fewer guesses counted in. Screening's did not fall.

## Local work in a queue
Workers pull jobs, and the script passes on the small values that it computes itself. On a runner that took the ratio of CPU from 1.40 to 1.34, and rag_eval from 6.6x to 7.6x.
By itself in six local pairs on three cores, it showed nothing: +3% ± 11 in time, and the same CPU. Since the experiment, at most six batches wait for seats, and a killed worker's seat is given back.

Not taken: treating a stall of under a second as the kernel's if the script has no known means to wait. It trusts a list, and a lookup could then be stale.

## A fan of 5,000
A run may now have three guesses in flight for each hit, from 256 up to 1,024. A pass looks beyond 512 calls only while the script waits at the end of them.

| Three cores, one run each | Before | After |
|---|---|---|
| 3,000 calls of 8 s, locally | 105.8 s, 256 at once | 55.8 s, 1,000 at once |
| 5,000 calls of 1 s, locally, always looking far | 39.4 s | 37.8 s |
| The same on a cluster, all of it on those cores | 51.3 s | 59.0 s |

**The aim of 10 s for calls of 1 s is missed, and the width was not the cause.** The script's own thread takes 4 ms of CPU for each call on this machine, spread over dozens of functions,
and then waits for its agent. Ten seconds need under 1.5 ms for both. Looking far only took cores from it, hence the rule about waits. The last two rows were not timed again with that rule.
