# What the fixes since 86da5a3f cost together

`benchmarks/speedup.py --no-twins` ran on 86da5a3f and on the new code alternately, three times each, on 32 idle cores. No answer was wrong.
These are local runs. The cluster was not timed this way.

| Scripts | New code | Old | New |
|---|---|---|---|
| The twelve workloads, `--jobs 12` | 5009c3f4 | 4.80x, 5.17x, 5.24x | 4.95x, 5.26x, 5.23x |
| `benchmarks/fresh/batch11`, `--jobs 14 --scale 0.1` | 8e92dee9 | 4.48x, 4.56x, 4.41x | 4.39x, 4.53x, 4.40x |
| A loop with an unmarked command, from `benchmarks/side_effects`, `--jobs 2 --work 0 --scale 0.1` | 6acdadd8 | 3.52x, 5.27x, 5.29x | **0.91x, 0.96x, 0.96x** |
| The same loop with `writes=` | 6acdadd8 | 3.53x, 5.32x, 5.31x | 3.56x, 5.31x, 4.92x |

[Stored calls never start early](bugs/unused_guess_stays_stored.md). `openai_responses_previous.py` in `benchmarks/frameworks`, with 24 stored calls of 1 s,
took 3.59, 3.36 and 3.81 s before, and **25.4, 25.6 and 25.6 s** at 004ffc19, which is Python's own time. Calls with `store=False` still overlap.

The third row is the price of [model calls that wait for side effects](model-eras.md). An earlier series, at f16cc83f, had a pair of 4.80x and 4.15x on the twelve,
while the new code's cores waited 180 s for their host.

## Storage and formats

The state folder of those 14 scripts of `batch11` took 3.11 to 3.13 MB before, and 3.05 to 3.06 MB after. A cluster's storage was not measured again.
The trail and the protocol went from version 4 to 5, and the store gained migrations up to 350. The [changelog](../CHANGELOG.md) has the upgrade steps.

## Costs that those workloads do not meet

| Fix | Cost | How it is known |
|---|---|---|
| Tight appends are compared | A flushed append takes 25 microseconds for 6, and 100 bytes of record | Timed on a busy machine |
| A statement is made again only on the same rows | Three or four more round trips for a PostgreSQL transaction that updates. On a cluster, a wait for the store at each write in a transaction. A resume can wait 11 s. | From the code |
| Servers' edits are saved | A listing of the run's folder after each call that follows a side effect | From the code |
| Retries watch C code | They stay traced | From the code |
| A stream that is left keeps its slot | A local quota of 3 or more keeps one slot spare | From the code |
| A run's start is saved before its script | One more sync or commit for each run | From the code |
| Open calls are counted | A short-lived row in the store for each open model call | From the code |
| Rates count from the write | One more message for each call under a rate | From the code |
| An unknown extension's `poll` or `read` is a wait | Lookups run in order beside such a library | From the code |

## Parks

Of the 200 scripts in `benchmarks/resume`, the same 42 park locally at 86da5a3f and at 5009c3f4 (`check.py --only local`). At the latter, on busy cores, one Ctrl-C did not reach its script,
and `sqlite_other_writer` was called wrong. Its plain runs had missed an insert that the check has to make within their 2 s sleep, and the resume had it. It was right in four more runs.

The reasons below are from an earlier count, with seven scripts lacking their libraries, and before the last fixes to files, retries, threads and feeds. The cluster was not counted again.

| Reason | Local | Cluster |
|---|---|---|
| Unrecorded sends | 14 | 13 |
| Databases and locks | 8 | 9 |
| C code | 5 | 6 |
| Replay differs | 5 | 5 |
| Files | 4 | 5 |
| Cut short, or a daemon gone | 3 | 2 |
