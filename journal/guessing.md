# Which guesses to start

## The problem
Sure calls give most of the gain. Doubtful ones give the rest, and may cost at most 20% extra model time.

## A fixed floor on the odds, within a budget
Eleven workloads (all but the pure chain), three seeds each, scale 0.25, one 8-core virtual machine for each row. The
machines differ by several percent.

| Budget, floor | Speedup | Extra | Screening | Ticket triage |
|---|---|---|---|---|
| No doubtful calls | 5.20x | 0.3% | 5.27x | 9.03x |
| 20%, 0.3 | 5.42x | 6% | 7.80x | 8.98x |
| 40%, 0.3 | 5.51x | 8% | 6.74x | 9.32x |
| 40%, 0.2 | 5.54x | 10% | 6.65x | 10.08x |
| 80%, 0.2 | 5.01x | 16% | 5.78x | 6.55x |
| None, 0.1 | 5.20x | 20% | 5.07x | 5.35x |

I expected more guessing to be faster but dearer. It was slower: the run reached the gateway's hard limit on waste,
which then held back its sure calls too.

A timeline showed where guesses do pay. Of 25 labels, 23 were in after 3.2 s. The next came at 3.7 s and led to a
4.6 s call that had stood at odds of 0.25 all along. A run ends with its slowest branch, and a guess behind a branch
that is decided quickly gains nothing.

## A floor that falls while a branch stays undecided
The four workloads with doubtful calls, six seeds each, with local work off. Patience is in typical call times.

| Budget | Floor, at first and at last | Patience | Speedup | Extra | Screening | Ticket triage |
|---|---|---|---|---|---|---|
| 35% | 0.3, 0.3 (fixed) | | 5.33x | 24% | 7.90x | 10.79x |
| 35% | 0.45, 0.1 | 1.5 | 5.52x | 28% | 9.45x | 10.38x |
| 35% | 0.6, 0.1 | 1.5 | 5.39x | 26% | 9.04x | 10.34x |
| **35%** | **0.8, 0.1** | **2** | **5.60x** | **25%** | 9.81x | 10.71x |
| 50% | 0.6, 0.1 | 1 | 5.00x | 32% | 6.58x | 10.21x |
| 50% | 0.45, 0.1 | 2 | 5.32x | 31% | 8.14x | 10.27x |
| 50% | 0.8, 0.1 | 1 | 5.17x | 33% | 7.00x | 10.46x |

Waiting longest was fastest, for the same waste as the fixed floor. The gain is 5%, nearly all on one script, and the
top three rows are within the noise of each other. The 50% rows again ran into the hard limit, so that was raised from
a half to three quarters of the needed time: it is there for when the odds are wrong, not to steer.

The fixed floor is in the history up to commit 5b2fe1b. The settings were tuned on these workloads only.

## Sooner when little is under way
With few sure calls in flight, every wait holds up the run, so the first floor then starts at 0.35. Alternating runs on
an idle 32-core machine (eleven workloads, three seeds, scale 0.2; the same commit cut the workers for local work from
16 to 6) gave 5.91x, 5.44x and 5.78x against 5.46x, 5.59x and 5.79x, for 1 point more of extra model time. That is
within the noise. It stayed because it is what lets a loop that may end at any turn start its next call at all.

## The policy is on a plateau
A timeline showed doubtful calls starting at once that should have waited. The run's first call was a 70 ms read, timed
before any call with a quota had been seen, so every branch seemed slow. With that fixed, I expected the spare waste (8% of
the 20% allowed) to buy speed. Seven workloads and 36 scripts written blind, no local work, on a busy machine:

| First floor, lone floor, patience, budget | Seed 0: speedup, extra | Seed 1 |
|---|---|---|
| **0.8, 0.35, 2, 35%** | 5.29x, 10% | 5.13x, 12% |
| 0.5, 0.3, 2, 35% | 5.35x, 12% | |
| 0.8, 0.35, 1, 35% | 5.37x, 13% | |
| 0.7, 0.2, 1.3, 50% | 5.33x, 14% | 4.66x, 16% (at a load average over 100) |

Three points of extra model time buy at most 1.5%, which is within the noise, so the settings stayed. Six seeds of
the four workloads that guess most agree: 7.43x for 12% as it is, 7.41x for 17% with a patience of 1.2, and 7.60x for 18%
with a first floor of 0.6 and a patience of 1.5.

## Not tried
Sending a slow call twice and taking the first answer would cut the same tails. It would also favour short answers,
which changes results.

## How wide a loop starts

So a wide loop starts with 48 guesses. Those with no undecided branch before them may then grow to three for each that has come true. If the
same code last ended well, it may start with as many calls and tokens as it used then. A run has at most 256 guesses in flight, and 32 MiB of results waiting.
