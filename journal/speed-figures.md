# Timings of single scripts, as published at `a2847cd`

These are the full tables and methods. [Benchmarks](../docs/benchmarks.md) has the current figures.

These time single scripts under `lookahead run`. [load-figures.md](load-figures.md) has the cluster, and [http.md](../docs/http.md#frameworks) has agent
frameworks. Figures are from 32 AMD EPYC cores and CPython 3.11, with default settings and no branch counts from earlier runs.
Servers are simulated, and the speedups are at a quarter of real latency. Every output was checked against plain Python's, and none
differed. **Figures in bold miss their aim.** Earlier releases and single runs are in [the journal](release-figures.md).

## Since 0.3.0

| | 0.3.0 | Now | Aim | Method |
|---|---|---|---|---|
| The twelve workloads | 4.43x, 4.56x, 4.64x | **4.98x, 5.25x, 5.26x** | 5.7x | `benchmarks/speedup.py --no-twins --jobs 6`, in turn, at `0525602`. Extra model time was 5% to 6% on both sides. |
| 15 public programs, unedited | 2.69x, 2.79x | **3.30x** | 4x | [One pass](kept-back-programs.md) at `935febd`. The two of 0.3.0 were not in turn with it, and had a busier machine. |
| Ten scripts with no marks | 5.18x, 5.31x | **4.24x** | No loss | The same. One posts webhooks to its model's own server, which now drops its guesses. |

## 0.3.0

Twelve plain scripts of 57 to 132 calls ran six at a time on an otherwise idle machine, with answers from seed 0. The two releases took
turns, three runs each. The plain time is an estimate: a plain replay's local work plus the latencies of the calls that the script used.

| Script | 0.3.0, at `dd589ef` | 0.2.0, at `18ea7df` |
|---|---|---|
| code_repair | 1.99, 1.99, 1.98 | 2.15, 2.07, 2.20 |
| debate | 2.61, 2.62, 2.62 | 2.61, 2.61, 2.63 |
| deep_research | 5.47, 5.61, 5.60 | 5.68, 5.66, 5.88 |
| extract_heavy | 5.59, 5.68, 5.72 | 9.11, 8.91, 9.31 |
| fact_check | 5.64, 6.07, 5.92 | 9.38, 9.79, 10.19 |
| majority_vote | 7.67, 7.75, 7.79 | 8.53, 9.01, 9.12 |
| map_reduce | 6.72, 6.83, 6.86 | 6.95, 6.82, 6.93 |
| rag_eval | 8.21, 8.22, 8.34 | 8.88, 8.79, 8.75 |
| react_chain | 0.99, 0.99, 0.99 | 0.99, 0.99, 0.99 |
| screening | 5.51, 5.62, 5.34 | 5.58, 5.56, 5.67 |
| ticket_triage | 8.66, 8.82, 8.73 | 9.30, 9.06, 9.30 |
| tree_of_thought | 4.06, 4.08, 4.05 | 4.09, 4.07, 4.07 |
| Geometric mean | 4.52, 4.59, 4.56 | 5.09, 5.08, 5.19 |
| Extra model time, for an aim of 15% | 5.6%, 4.4%, 3.4% | 5.7%, 5.3%, 4.7% |
| The most on one script, which is screening | 39%, 27%, 17% | 43%, 38%, 29% |

The speedup is 10% lower than 0.2.0's. Most of that is in extract_heavy and fact_check, whose local work 0.3.0 did not take from a
fork. It is [taken again](unmarked-work.md) now. [The journal](cost-of-correctness.md) has the comparison. The table is from an outside harness with its own
simulator. `python benchmarks/speedup.py --no-twins` times the same scripts on the project's simulator.

**Nothing below was measured again for 0.3.0.** Those figures are from the commits that they name, or else from 0.2.0.

## Against asyncio by hand

Twelve plain scripts of 57 to 133 calls, each with a twin that was parallelised by hand. Speedups are over a real plain
run, start-up included, with seeded answers. The columns are seeds 0, 1 and 2. The machine was busy, at a load of 33 to 38.

| Script | lookahead | asyncio by hand |
|---|---|---|
| code_repair | 2.38, 2.38, 2.21 | 2.57, 3.03, 2.81 |
| debate | 2.59, 2.52, 2.24 | 2.50, 2.40, 2.12 |
| deep_research | 5.97, 5.65, 4.46 | 6.15, 5.89, 4.80 |
| extract_heavy | 8.73, 8.03, 9.06 | 7.25, 6.95, 8.08 |
| fact_check | 9.53, 10.11, 7.86 | 8.24, 8.58, 9.30 |
| majority_vote | 8.81, 14.92, 11.90 | 8.96, 15.38, 12.17 |
| map_reduce | 6.92, 5.84, 6.47 | 6.14, 5.09, 4.78 |
| rag_eval | 7.21, 7.79, 8.93 | 5.82, 6.42, 6.60 |
| react_chain | 0.99, 1.00, 0.99 | 1.00, 1.00, 0.99 |
| screening | 6.99, 7.39, 8.40 | 4.36, 4.65, 3.04 |
| ticket_triage | 9.25, 10.12, 12.80 | 9.16, 10.04, 12.05 |
| tree_of_thought | 5.59, 5.41, 5.96 | 3.32, 3.48, 3.24 |
| Geometric mean | 5.29, 5.49, 5.45 | 4.64, 4.93, 4.63 |

At `ed75a81`, that was **1.14**, **1.11** and 1.18 times asyncio, for an aim of 1.15. A loss of 10% would leave the two about level.
No script should be under 0.8 times its twin, and code_repair was at **0.79** on two seeds.
Each call of react_chain needs the one before, so nothing can speed it up.

The table is from an outside harness with its own simulator, at commit `ed75a81`. `python benchmarks/speedup.py --paired`
makes the same comparison on the project's simulator. Two other tools that overlap calls, spec-ptc 0.1.1 and APPL 0.2.2,
were measured earlier on these scripts with only mechanical edits, at 1.21x and 1.22x. They were not run again.

## On an idle machine, and what it costs

The same harness ran all twelve at once on an otherwise idle machine, at `5ccc63a`, with the same three seeds. Here the plain time
is an estimate: a plain replay's local work plus the latencies of the calls that the script used.

| | Figure | Aim |
|---|---|---|
| Speedup, geometric mean | 5.51x, 5.75x, 5.94x | |
| Extra model time over the twelve | 6.0%, 5.3%, 7.7% | 15% |
| The most on one script, which is screening | 27%, 23%, 36% | |

All processes together take **1.79 and 1.89 times the CPU** of plain Python, for an aim of 1.4. That is two runs of
`python benchmarks/speedup.py --paired --no-twins` on a busy machine. [The journal](incremental-passes.md) shows where it goes.

In these figures, four of the twelve gain from taking local work that was computed on spare cores.

## Scripts written blind

`benchmarks/fresh/batch11` has fourteen company-like scripts, written by a model that had not read the source. Nothing was tuned for
them before these two runs, at `8259609`, on a machine at a load of 11 to 26. Ten ran at once, and the plain time is estimated as above.

| | Figure |
|---|---|
| Speedup, geometric mean | 5.24x, 5.21x |
| The worst script | 1.92x, 1.92x |
| Extra model time | 6.5%, 7.3% |

One earlier run, at a load of 50 to 70, gave 4.81x. [The journal](blind-speed-batch.md) has each script, and eight
frameworks that were tried in the same way. Batches 1 to 10 have been tuned for, and were last timed for 0.1.0.
`python benchmarks/speedup.py --no-twins --sure FOLDER` times a batch.

## Where there is nothing to gain

`python benchmarks/overhead.py CASE`, against paired plain runs. Each figure is the median of three pairs, with their range.
The cases ran side by side, pinned to between one and four cores, on a host with other tenants, so the ranges are wide.
Rows marked † are five pairs on a busy machine. The aims are 1.05x, 150 ms at the start and 1 ms a call.

| Case | `CASE` | Over plain |
|---|---|---|
| Start-up (three medians of nine pairs, run alone) | `start` | 59 ms (58 to 67) |
| Each request in a chain, answered at once † | `call` | **2.4 ms** |
| The same, answered in 10 ms (three medians, two of them †) | `call-10ms` | **2.0 to 3.4 ms**, **1.14x to 1.26x** |
| The same, answered in 60 ms | `call-60ms` | **2.2 ms**, 1.03x (1.01 to **1.13**) |
| 40 requests of 0.25 s, start-up included | `chain` | 1.02x (1.00 to 1.05) |
| Each side effect that is a function | `function-effect` | 0.32 ms (0.32 to 0.36) |
| Each side effect that is a request | `effect` | **5.3 ms** (1.2 to 6.5) |
| Each shell command of 25 ms, as a tool | `commands` | **1.27x** (0.98 to 1.29) |
| Requests of 0.25 s with long prompts | `long-prompts` | 1.04x (1.02 to **1.19**) |
| The same with long answers | `long-answers` | 1.03x (1.00 to **1.17**) |
| Computing, with a line of log for each row | `logged` | **1.07x** (1.04 to 1.37) |
| A chain with local work, on one core | `one-core` | 0.99x (0.97 to **1.15**) |
| A chain with a 2 GB heap | `big-heap` | 1.05x (0.96 to **1.09**) |
| CPU-bound code on one core (two pairs) | `cpu-bound-one-core` | 1.02x and **1.36x** |
| 20 chains whose imports and local work saturate 2 cores | `crowded` | 1.01x (0.93 to **1.18**) |
| 20 chains of sleeps on 2 cores, where start-up counts ten times | `crowded-naps` | **1.11x** (1.11 to 1.17) |

These loops do one thing and nothing else. A loop is within 5% once each round does twenty times the added time in other work.
[benchmarks.md](../docs/benchmarks.md#where-there-is-nothing-to-gain) has the cost of reading, writing and making files, which also misses the aim.

| Each round | `CASE` | Added | Over plain |
|---|---|---|---|
| `print`, or a line of log | `print`, `log` | nothing | 1.0x |
| `random.random()` † | `random` | 0.01 µs | **1.2x** |
| `id` | `id` | 0.02 µs | **1.1x** |
| `time.time()` | `clock` | 0.9 µs | **7.8x** |
| `time.monotonic()` | `monotonic` | 0.8 µs | **6.8x** |
| `datetime.now()` † | `now` | 1.1 µs | **5.2x** |
| `os.urandom(16)` | `urandom` | 3.0 µs | **4.5x** |
| `uuid4()` | `uuid4` | 3.2 µs | **1.8x** |

CPU grows in line with the number of calls. These are calls of 20 ms in independent pairs, on a busy machine.

| `CASE` | Pairs | CPU a call | Plain Python's | Speedup |
|---|---|---|---|---|
| `400-calls` | 5 | 9.4 ms | 2.8 ms | 4.6x (3.2 to 5.6) |
| `4000-calls` | 3 | 8.5 ms | 2.2 ms | 4.6x (2.2 to 5.6) |
