# The baseline

The tag `baseline` is commit af20f2a, the first at which the whole job was seen to run: scripts submitted to a cluster,
sped up by a shadow, with results on 2 of 3 replicas. Just before it, the 12 workloads gave 4.16x through
`lookahead submit --wait` at scale 0.25, with none wrong and 5% extra model time (one run, load average 35 to 60).

## Against it
`lookahead run` at scale 0.25 on an idle 32-core machine, the two commits in turn, a new seed for each pair.

| Seed | `baseline` | 7674146 | asyncio by hand, in those two runs |
|---|---|---|---|
| 0 | 4.62x | 4.93x | 4.55x, 4.56x |
| 11 | 5.00x | 4.95x | 4.38x, 4.33x |
| 12 | 4.89x | 4.92x | 4.57x, 4.47x |

The median is within the baseline's range, so on these twelve scripts no gain is shown. Screening went from 4.9x, 8.8x and
5.4x to 9.9x, 10.0x and 6.7x, and the beam search gained too, while the scripts with local work lost up to 14%. I
suspected the cut from 16 to 6 workers for that work. Three more pairs on three such scripts had 16 ahead in six of nine
timings, by up to 13%, and behind in three, by up to 10%. It is 16 again, but the cause is not established.

What did change is reach. The first blind batch went from 2.70x at the baseline to 4.71x: see [reach.md](reach.md).

## With trials, and fresher odds
The same method, with new seeds but for the first.

| Seed | `baseline` | c814864 | asyncio by hand, in those two runs |
|---|---|---|---|
| 0 | 4.54x | 4.95x | 4.35x, 4.50x |
| 1 | 4.87x | 5.20x | 4.87x, 4.82x |
| 2 | 4.82x | 5.13x | 4.37x, 4.35x |

Now every pair shows a gain, of 6% to 9%. Nearly all of it is on screening and the beam search. Contract extraction is 2% to
16% slower than at the baseline, probably as the shadow no longer repeats 23 checksums to start its last call early. That saving
did not pay for the trials: CPU over plain Python went from 1.95x to 2.26x ([passes.md](passes.md)).

## With cheaper trials

| Seed | `baseline` | 8099004 | `baseline` again | 0e89beb | asyncio by hand, in those four runs |
|---|---|---|---|---|---|
| 0 | 4.33x | 4.86x | 4.74x | 5.03x | 4.47x, 4.40x, 4.53x, 4.62x |
| 1 | 4.94x | 5.13x | 4.86x | 5.18x | 4.89x, 4.74x, 4.93x, 4.84x |
| 2 | 4.73x | 5.06x | 4.75x | 5.20x | 4.38x, 4.36x, 4.39x, 4.46x |

At 8099004 screening was slower than at c814864 on all three seeds, and I took that for a regression. It was not. Twelve seeds,
three times in turn, gave it 14.0, 13.7 and 13.7 s at 259c3d5, and 13.5, 13.1 and 13.2 s at 8099004. The same runs showed a
real loss of 5% on the beam search, which the three seeds had hidden, and which was then won back ([trials.md](trials.md)).
One seed of screening took from 20 to 30 s on the same code, so three runs say little about a script that guesses.
