# What the fixes since 86da5a3f cost together

`python benchmarks/speedup.py --no-twins --jobs 12` ran on 86da5a3f and f16cc83f alternately, on 32 cores. No answer was wrong.

| Pair | Speedup, old | Speedup, new | Seconds that the cores waited for their host, old and new |
|---|---|---|---|
| 1 | 4.80x | 4.15x | 22 and 180 |
| 2 | 4.78x | 4.52x | 95 and 88 |
| 3 | 5.38x | 5.18x | 2 and 1 |

The new code was slower in each pair, by 4% in the quietest. The worst single case was `extract_heavy` in pair 2, which
fell from 9.26x to 4.86x. These are local runs. Neither the cluster nor any single fix was timed this way.
