# What the fixes of 0.3.0 cost

The twelve workloads' speedup fell by 10%, from 5.03x to 4.53x at the median. Extra model time did not grow, and no run was wrong.

## Method

An outside harness timed `18ea7df` (0.2.0) and `6528798` in turn, three runs each with no warm-up, on a fresh machine with 32 AMD EPYC
cores that ran nothing else. Each run had empty state, seed 0, scale 0.25 and six scripts at a time. The plain time is an estimate: a plain
replay's local work plus the latencies of the calls that the script used. This was done once, and every run is shown.

| | `18ea7df` | `6528798` |
|---|---|---|
| Speedup, geometric mean | 5.03, 5.13, 4.96 | 4.55, 4.53, 4.53 |
| Share of the ideal | 91%, 91%, 88% | 82%, 80%, 81% |
| Extra model time | 5.4%, 5.4%, 5.8% | 5.2%, 5.1%, 5.4% |
| Seconds for the whole set, most of them react_chain's | 125.1, 121.3, 122.4 | 125.5, 124.6, 125.8 |
| CPU seconds of the machine, with the harness and its replays | 172, 146, 170 | 172, 156, 176 |

CPU varies more between one commit's runs than between the commits.

## Where it went

Median speedups. [benchmarks.md](../docs/benchmarks.md#this-release) has each run.

| Script | `18ea7df` | `6528798` | Change |
|---|---|---|---|
| fact_check | 9.95 | 6.07 | -39% |
| extract_heavy | 8.85 | 5.74 | -35% |
| majority_vote | 8.93 | 7.71 | -14% |
| rag_eval | 8.81 | 7.97 | -10% |
| code_repair | 2.06 | 1.93 | -6% |
| ticket_triage | 8.85 | 8.63 | -2% |
| deep_research | 5.65 | 5.52 | -2% |
| screening | 5.24 | 5.18 | -1% |
| map_reduce | 6.93 | 6.86 | -1% |
| tree_of_thought | 4.08 | 4.07 | 0% |
| debate | 2.61 | 2.61 | 0% |
| react_chain | 0.99 | 0.99 | 0% |

- fact_check and extract_heavy are about three quarters of the loss. They, rag_eval and code_repair used to take local work from a fork,
  which now needs `pure=True`. [Timed alone](early-calls-change-nothing.md) as a trial patch, that rule cost 7%. The scripts were
  not marked, since the figure is for unchanged scripts.
- majority_vote takes about 1.3 s longer. A wide loop now starts with 48 guesses, and it makes 57 calls. That is a guess at the cause, and was not tested.
- The other seven lost under 3% each.

## What this does not show

- 0.2.0 gave 5.03x here, against [5.51x at `5ccc63a`](release-figures.md) on the same seed with all twelve at once. screening and tree_of_thought
  differ most. The cause was not looked for, so compare figures only within one table.
- A few fixes came after `6528798`, and were not timed.
- The asyncio twins, the blind batches, frameworks, overheads and cluster loads were not timed again.
- These scripts mark their writes. A loop of lookups and unmarked POSTs [fell from 1.65x to 1.0x](early-calls-change-nothing.md).
- Other costs, such as a slot that rests or a resume that parks, are with each bug in [bugs](bugs).
