# Looking ahead in program order

## The problem
A run may have 48 guesses out that its script has not reached. In a loop whose items take several steps, the first steps of 48
items took all of that, and each place that came free went to the next far item. The item that the script stood at then went in
order. The README's loop with 100 items took 26 s, where about 3 s would do.

## The options, in a model
A model of the window alone, with no CPU or start-up, gave these speedups. Latencies were equal in half of its runs, and
log-normal in the others. Columns are items times steps. The mean is geometric, over eight such shapes.

| Order; guesses for each hit; window over allowance | 200x1 | 100x2 | 20x3 | 60x3 | 100x6 | Mean |
|---|---|---|---|---|---|---|
| As found, as before | 32.5 | 4.2 | 10.4 | 3.2 | 2.9 | 5.8 |
| As found; 3 | 45.6 | 5.9 | 10.4 | 3.9 | 3.1 | 6.5 |
| Nearest first | 32.5 | 16.6 | 10.5 | 8.5 | 9.1 | 9.7 |
| Nearest first; none; 1 | 32.5 | 18.6 | 8.5 | 15.0 | 16.1 | 11.8 |
| Nearest first; 3; 1 | 45.6 | 29.3 | 8.5 | 22.0 | 26.0 | 15.0 |
| **Nearest first; 3; 1.25** | 45.6 | 25.6 | 10.5 | 17.7 | 23.7 | 14.3 |
| Nearest first; 8; 1.5 | 58.7 | 25.3 | 10.5 | 18.4 | 31.1 | 16.4 |
| No limit after the first hit | 64.6 | 37.7 | 12.1 | 25.0 | 41.3 | 20.6 |

Order gains most by itself. Keeping room for calls whose arguments are not known yet gains as much again on long loops. A
window of exactly the allowance splits a loop that nearly fits into two rounds, so it is a quarter wider: no shape then lost much.

Not built: letting any call that comes before a started guess go with no allowance. A script that died at its first item would
waste 48 items, not 48 calls.

## What was built
A pass counts the calls that it expects before each guess, by their odds, and the guess carries that position. The gateway
starts the nearest first, and none beyond the window, whose width follows from the limits on both time and tokens. Sure
guesses may be three for each hit, or as many as the code's last good run had calls.

The cost: new code that dies after more than 16 hits can waste three calls for each, where it could waste 48, or 0.75 for each. The
limits on tokens have not changed, so neither has the largest bill.

## Measured
One run each, on four cores of a shared machine. Every answer was checked, and no call was wasted. The first three rows have
calls of 0.5 s, and their earlier times were taken on busier cores, which added about a second.

| | Before | After | After a good run | Best |
|---|---|---|---|---|
| The README's loop, 100 items | 26.1 s | 4.3 s | | 3.3 s |
| 60 items of three steps | 26.6 s | 4.9 s | | 2.9 s |
| 30 of those, with prompts of 5,000 tokens | 8.5 s | 4.9 s | | 2.9 s |
| 200 independent calls, two seeds | 15.1x, 20.3x | 18.7x, 30.9x | 35.1x, 51.4x | 38x, 56x |

**The aim of 35x on a first run is missed.** It takes nearly all 200 calls out within one call's time, and then a script that
fails on its third answer wastes them all. The same limit holds back deep_research: with ten times the allowance, three tasks went
from 4.2x, 5.2x and 5.5x to 7.1x, 7.4x and 5.5x, and screening wasted 35% for 17%. With a wide allowance for lookups alone they gave
4.9x, 7.5x and 5.6x, but searches are paid for too.

## A wrong guess
An unnamed request was at first counted only if its package had made a marked call. That left out `urllib`, which a test found.
