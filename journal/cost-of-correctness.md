# What the fixes of 0.3.0 cost

The twelve workloads' speedup fell by 10%, from 5.09x to 4.56x at the median, [at `dd589ef`](#after-the-last-fixes). No run was wrong.
Earlier timings, at `6528798` and `7139397`, gave 10% and 12%. They come first here.

## Method

An outside harness timed `18ea7df` (0.2.0) and `6528798` in turn, three runs each with no warm-up, on a fresh machine with 32 AMD EPYC
cores that ran nothing else. Each run had empty state, seed 0, scale 0.25 and six scripts at a time. The plain time is an estimate: a plain
replay's local work plus the latencies of the calls that the script used. This was done once for each of the two commits of 0.3.0, and every run is shown.

| | `18ea7df` | `6528798` |
|---|---|---|
| Speedup, geometric mean | 5.03, 5.13, 4.96 | 4.55, 4.53, 4.53 |
| Share of the ideal | 91%, 91%, 88% | 82%, 80%, 81% |
| Extra model time | 5.4%, 5.4%, 5.8% | 5.2%, 5.1%, 5.4% |
| Seconds for the whole set, most of them react_chain's | 125.1, 121.3, 122.4 | 125.5, 124.6, 125.8 |
| CPU seconds of the machine, with the harness and its replays | 172, 146, 170 | 172, 156, 176 |

CPU varies more between one commit's runs than between the commits.

## Where it went

Each run's speedup:

| Script | 0.3.0, at `6528798` | 0.2.0, at `18ea7df` |
|---|---|---|
| code_repair | 1.92, 2.00, 1.93 | 2.05, 2.15, 2.06 |
| debate | 2.61, 2.61, 2.60 | 2.61, 2.62, 2.60 |
| deep_research | 5.50, 5.76, 5.52 | 5.65, 5.68, 5.56 |
| extract_heavy | 5.74, 5.81, 5.47 | 8.56, 9.26, 8.85 |
| fact_check | 6.14, 5.99, 6.07 | 9.95, 10.01, 9.69 |
| majority_vote | 7.73, 7.71, 7.70 | 8.75, 9.12, 8.93 |
| map_reduce | 6.82, 6.87, 6.86 | 6.89, 6.93, 6.96 |
| rag_eval | 7.97, 8.23, 7.93 | 8.91, 8.81, 8.49 |
| react_chain | 0.99, 0.99, 0.99 | 0.99, 0.99, 0.99 |
| screening | 5.56, 5.07, 5.18 | 5.22, 5.67, 5.24 |
| ticket_triage | 8.63, 7.97, 8.74 | 8.98, 8.85, 7.68 |
| tree_of_thought | 4.06, 4.07, 4.28 | 4.07, 4.08, 4.08 |
| Geometric mean | 4.55, 4.53, 4.53 | 5.03, 5.13, 4.96 |
| Extra model time, for an aim of 15% | 5.2%, 5.1%, 5.4% | 5.4%, 5.4%, 5.8% |
| The most on one script, which is screening | 38%, 34%, 36% | 37%, 38%, 44% |

The medians:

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

## The second timing

The same method, with `7139397` in place of `6528798`.

| | `18ea7df` | `7139397` |
|---|---|---|
| Speedup, geometric mean | 5.07, 5.12, 5.11 | 4.49, 4.52, 4.35 |
| Share of the ideal | 90%, 92%, 91% | 80%, 80%, 78% |
| Extra model time | 4.1%, 4.8%, 5.3% | 6.1%, 5.4%, 4.7% |
| Seconds for the whole set | 122.0, 123.8, 121.9 | 125.1, 125.9, 126.3 |
| CPU seconds of the machine | 156, 161, 158 | 170, 171, 186 |

| Script, at the median | `18ea7df` | `7139397` | Change |
|---|---|---|---|
| fact_check | 9.98 | 5.87 | -41% |
| extract_heavy | 8.86 | 5.32 | -40% |
| majority_vote | 8.74 | 7.73 | -12% |
| rag_eval | 8.91 | 8.01 | -10% |
| code_repair | 2.15 | 1.94 | -10% |
| screening | 5.45 | 5.12 | -6% |
| ticket_triage | 9.17 | 8.76 | -4% |
| deep_research | 5.65 | 5.47 | -3% |
| map_reduce | 6.87 | 6.71 | -2% |
| debate | 2.62 | 2.60 | -1% |
| tree_of_thought | 4.08 | 4.06 | 0% |
| react_chain | 0.99 | 0.99 | 0% |

- In the third run of `7139397`, the machine's cores waited 2.5 s for their host, against about 0.1 s in the others. That may be why it is the slowest.
- 0.2.0 itself moved from 5.03x to 5.11x between the two timings, so the step from 10% to 12% may be chance.
- The machine's CPU time was 8% higher at the median. This time the two ranges do not overlap.

## After the last fixes

The same method, at `dd589ef`. [speed-figures.md](speed-figures.md#030) has each script's runs.

| | `18ea7df` | `dd589ef` |
|---|---|---|
| Speedup, geometric mean | 5.09, 5.08, 5.19 | 4.52, 4.59, 4.56 |
| Share of the ideal | 91%, 91%, 91% | 80%, 81%, 81% |
| Extra model time | 5.7%, 5.3%, 4.7% | 5.6%, 4.4%, 3.4% |
| Seconds for the whole set | 122.2, 123.7, 121.0 | 125.5, 125.0, 125.2 |
| CPU seconds of the machine | 154, 168, 142 | 163, 159, 160 |

The fixes since `7139397` cost nothing that this can see. These scripts use no database driver, so it does not time the fixes to those.

## What this does not show

- 0.2.0 gave 5.03x here, against [5.51x at `5ccc63a`](release-figures.md) on the same seed with all twelve at once. screening and tree_of_thought
  differ most. The cause was not looked for, so compare figures only within one table.
- The asyncio twins, the blind batches, frameworks, overheads and cluster loads were not timed again.
- These scripts mark their writes. A loop of lookups and unmarked POSTs [fell from 1.65x to 1.0x](early-calls-change-nothing.md).
- Other costs, such as a slot that rests or a resume that parks, are with each bug in [bugs](bugs).
