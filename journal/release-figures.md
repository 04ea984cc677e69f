# Figures for the release

What did each release gain, and what did it cost? The newest comes first. [benchmarks.md](../docs/benchmarks.md) has the current figures.

## 0.6.0 against 0.5.0

Unmarked scripts doubled their speed, from 1.44x to 2.55x, 2.94x and 2.99x. The twelve marked workloads did not move, but waste a third less. Runners' CPU did not fall.

A machine with 32 AMD EPYC cores and nothing else on it ran `9f26cc19` and the newer commit in turn, three times each. Loads ran side by side on separate cores.
Its host had other tenants: in the third run at `97f7222e` the cores waited 143 s for it, against 0.3 s and 3 s in the others. That run is kept. Cells are seconds, run by run, or a median.

### The ten everyday scripts, at `97f7222e`

Each pair of scripts had four cores. 0.5.0 lacks most of their marks, so it had `models reads=` and the marks of routes, and the newer simulator. Every run equalled Python's.

| Script | Python | Best | 0.5.0 | `run` | Cluster |
|---|---|---|---|---|---|
| `alert_investigator` | 23.1 | 7.7 | 23.2, 23.4, 23.2 | 8.5, 8.1, 9.6 | 8.7, 8.7, 8.7 |
| `blog_graph` | 45.3 | 12.3 | 12.3, 12.3, 12.7 | 13.4, 12.5, 14.5 | 12.5, 12.6, 12.5 |
| `kata_solver` | 35.3 | 10.5 | 21.8, 22.2, 21.8 | 10.5, 11.3, 11.6 | 11.3, 11.5, 13.4 |
| `lead_enrichment` | 43.7 | 12.0 | 44.2, 44.2, 44.3 | 15.2, 15.4, 17.2 | 16.6, 16.7, 16.4 |
| `release_notes` | 23.2 | 7.3 | 23.4, 23.5, 23.6 | 8.2, 7.9, 12.8 | 7.7, 8.6, 8.5 |
| `research_brief` | 26.9 | 11.3 | 22.2, 22.4, 22.3 | 11.5, 11.6, 12.1 | 11.8, 12.1, 12.4 |
| `sql_analyst` | 28.3 | 6.4 | 17.8, 18.2, 17.8 | 17.9, 18.1, 19.2 | 18.4, 18.7, 19.0 |
| `support_agent` | 35.9 | 10.6 | 35.3, 35.4, 35.2 | 13.1, 13.5, 14.6 | 14.2, 14.4, 14.8 |
| `ticket_triage` | 41.5 | 7.3 | 41.5, 41.7, 41.7 | 8.1, 8.0, 9.3 | 7.8, 7.7, 8.0 |
| `translate_strings` | 38.2 | 6.6 | 10.3, 10.0, 10.3 | 9.5, 9.9, 12.4 | 9.2, 9.6, 9.5 |
| Speedup | | 3.7x | 1.45, 1.44, 1.44 | 2.94, 2.99, 2.55 | 2.90, 2.89, 2.80 |
| Share of the best | | | | 77%, 82%, 69% | 76%, 79%, 75% |

At `b507c92a`, with no stall, they got 2.97x, 3.03x and 3.01x, or 78% to 80%, and 2.86x to 3.00x on a cluster. So quiet cores do not bring 90%.
`sql_analyst` alone costs about eight points. [The causes](everyday-scripts.md#the-misses) are those that busy cores showed.
There each script's runner was also killed, three times. 29 runs ended equal, and one of `release_notes` parked. We did not read why.

### Twelve loops, at `97f7222e`

These are from an outside harness, with calls of 1 s and three cores each. The chains have `command * rehearse`. 0.5.0 is from the runs in turn, whose bests we lost to a slip in the summary.
So the newer commit ran three more times, which the table has. In turn, it took about as long in two runs, and up to 1.7 s more in the stalled one, or 3.2 s more for `pytest_chain`.

| Loop | Python | Best | 0.5.0, hosted | Hosted | A declared gateway |
|---|---|---|---|---|---|
| `agents_sdk` | 18.0 | 3.8 | 18.8, 18.7, 19.2 | 4.2, 4.3, 4.4 | 4.2, 4.7, 4.5 |
| `database` | 17.3 | 2.3 | 18.1, 18.0, 19.6 | 2.6, 2.8, 2.7 | 2.5, 2.7, 2.6 |
| `git_commit` | 17.4 | 2.2 | 18.3, 18.0, 19.4 | 2.6, 2.7, 2.9 | 2.7, 2.7, 3.0 |
| `pipe_to_command` | 17.3 | 2.0 | 17.7, 17.7, 18.5 | 2.4, 2.5, 2.7 | 2.4, 2.4, 2.4 |
| `pydantic_agent` | 18.6 | 3.7 | 19.4, 19.3, 19.9 | 4.1, 4.4, 4.3 | 4.2, 4.0, 4.2 |
| `remote_sandbox` | 17.6 | 2.5 | 18.6, 18.2, 19.6 | 2.8, 3.1, 3.2 | 2.7, 3.0, 3.1 |
| `responses` | 17.2 | 3.2 | 17.8, 17.6, 18.8 | 3.4, 3.5, 3.7 | 3.4, 3.5, 3.7 |
| `tests_in_temp_folder` | 17.4 | 2.5 | 18.2, 18.6, 19.2 | 2.8, 2.9, 3.3 | 2.8, 2.9, 3.0 |
| `webhook` | 17.6 | 2.5 | 18.3, 18.6, 18.5 | 2.8, 2.9, 3.1 | 2.9, 3.1, 3.0 |
| `repair_chain` | 20.4 | 4.5 | 21.3, 21.2, 22.7 | 5.0, 5.1, 5.2 |  |
| `shell_chain` | 31.4 | 6.2 | 32.0, 32.5, 33.0 | 7.0, 7.2, 7.2 |  |
| `pytest_chain` | 24.9 | 8.9 | 25.7, 26.1, 28.3 | 18.3, 19.0, 17.9 |  |

By its median, each is within 80% of its best, but for `git_commit` at the gateway (79%) and `pytest_chain` (47%). Four of the nine loops' 54 runs were under 80%. `pytest_chain` wastes 9 calls for 19, and is no faster than without rehearsal.
The twenty scripts that set the aim of 3.1x were kept back, and could not be timed.

### The twelve workloads, at `97f7222e`

`speedup.py --paired`, seed 0, all at once on twelve cores.

| Script | Python | asyncio | 0.5.0 | 0.6.0 |
|---|---|---|---|---|
| `code_repair` | 105.9 | 42.0 | 46.5, 45.8, 45.6 | 46.5, 46.8, 47.2 |
| `debate` | 84.8 | 40.7 | 39.4, 39.3, 39.4 | 39.5, 39.6, 39.4 |
| `deep_research` | 122.2 | 16.8 | 28.5, 28.4, 28.5 | 28.9, 29.3, 29.0 |
| `extract_heavy` | 108.7 | 11.3 | 11.1, 10.0, 10.1 | 9.9, 11.7, 12.5 |
| `fact_check` | 101.5 | 16.5 | 14.8, 14.4, 14.4 | 14.5, 14.7, 14.5 |
| `majority_vote` | 96.7 | 5.5 | 8.1, 7.7, 7.6 | 7.5, 7.8, 7.9 |
| `map_reduce` | 94.9 | 19.1 | 18.0, 17.5, 17.5 | 17.5, 17.5, 17.9 |
| `rag_eval` | 92.3 | 12.4 | 14.2, 14.3, 13.0 | 9.9, 12.2, 10.9 |
| `react_chain` | 88.5 |  | 89.9, 89.5, 89.6 | 89.6, 90.0, 90.7 |
| `screening` | 110.0 | 24.5 | 15.9, 20.9, 15.5 | 20.4, 23.3, 20.7 |
| `ticket_triage` | 80.0 | 12.3 | 10.7, 10.4, 10.4 | 10.6, 10.6, 10.5 |
| `tree_of_thought` | 97.6 | 24.9 | 20.8, 20.2, 15.8 | 17.9, 19.2, 18.1 |
| Speedup | | | 4.75, 4.76, 5.02 | 4.96, 4.70, 4.84 |
| Extra model time | | | 5.9%, 6.4%, 6.9% | 3.9%, 4.2%, 4.2% |
| CPU over Python's | | | 2.6, 2.2, 2.2 | 2.0, 2.5, 1.9 |

The 5.2x that the manual gave was against an estimate of the plain time, with three scripts at once. That method was not run again.

### Each aim that one machine can measure

| Aim | Reached | At | Why it falls short |
|---|---|---|---|
| Every trap is right | All 21 runs, once each, on busy cores | `b507c92a` | |
| 13 scripts of lost overlap reach 80% of their best | Ten do. In all, 4.4x and 85%. | The same, sharing twelve cores | `lookup_always_502` 59%, `library_chains_rerun` 60%, `lookup_after_post` 75%: [the causes](families-of-misses.md#why-80-is-missed) |
| 13 scripts of other causes do, with marks | Five do. Seven get from 69% to just under 80%, and `pytest_cases` 65%. | The same | Those have a best of 1.1 to 1.4 s, and the runtime's start takes 0.3 s. |
| No script is 5% slower | Missed by long prompts, wide fans and short calls | The same | Each call costs 2 to 5 ms, and a long prompt 38 to 70 ms. |
| Runners take 1.25 times the CPU of runs in order | 1.50: 490 s for 326 s. 0.5.0 took 480 s. | The same, one load of 19 runs | Not profiled. The runs in order had four cores, and the others six. |
| 80 MB for a live script | 116 MB. 0.5.0 took 124 MB, and a run in order 37 MB. | The same load | Not profiled |
| A batch takes 1.05 times its floor | 1.01 to 1.03 | `bb70b3b9`, virtual clock | With too few runners, 1.10 to 1.19, against 3.7 to 5.0 in order |
| Under 3% of slots idle while guesses wait | 15% are idle, but waiting guesses could use only 0.7%. No needed call of 378,000 waited behind one. | The same, `spare_slots.py` | |
| A gateway takes 0.2 s, and the store 50 transactions | 0.21 to 0.24 s, and 35 or 36, by `gateway_cpu.py` | `b507c92a` | Real machines took more. |
| The stress loads pass | `collapse`, `many_quotas`, `provider` and `big_batch light` do | See the manual | `big_batch heavy`, `long_script` and both modes of `orphans` miss. |

The stress loads first ran at `bb70b3b9` on fewer cores, and two lanes shared some. `collapse.py` then failed on nine cores, in a part of its line that we cut off, so **that failure is not explained.**
`big_batch.py heavy` took 16 s to a first call on six cores, the fan 116 s on three, and `many_quotas.py` gained nothing under one quota.

### What got slower

| | 0.5.0 | Now |
|---|---|---|
| Added to a side effect that is a request, ms | 4.7, 5.2, 4.4 | 5.5, 6.6, 5.8 |
| `crowded`, over Python's time | 1.03, 1.12, 1.04 | 1.15, 1.16, 1.12 |
| `frameworks/common/mcp_stdio`, s, where Python takes 27.6 | 27.3, 27.7, 28.2 | 28.8, 28.8, 30.6, with 35 calls for 24 |
| `screening` and `blog_graph` | Above | Slower in all three runs |

`library_slow_start` seemed 10% slower on shared cores, with pytest's plugins loaded. Alone and without them, both took 4.0 to 4.3 s.
Other costs had grown before 0.5.0, unseen: since 0.2.0, long prompts went from 1.04x to 1.2x, and a SQLite query from 15 µs to 84 µs. Those older figures are from another machine.
With 300 calls in a thread pool, 0.5.0 took 18 to 19 s, for 6 to 7 s now. In three other cases of `wide.py`, its output differed from Python's.

## The twelve, old and new in turn
This section and the next two are about the work that followed `87f758e`. The twelve workloads got 7% to 13% faster, for about 5% less CPU.
Start-up, short requests, clock readings and file reads got slower.

An outside harness, at scale 0.25 with seeded answers and empty state, all twelve at once on an otherwise idle machine with 32 cores
and CPython 3.11. The columns are seeds 0, 1 and 2. No run was wrong.

| | `87f758e` | `5ccc63a` |
|---|---|---|
| Speedup, geometric mean | 4.86, 5.36, 5.38 | 5.51, 5.75, 5.94 |
| Extra model time | 6.0%, 6.4%, 7.2% | 6.0%, 5.3%, 7.7% |
| CPU seconds of the whole machine, with the harness and its replays | 131.5, 122.2, 120.9 | 123.9, 116.5, 113.4 |
| code_repair | 2.15, 2.09, 1.94 | 2.43, 2.46, 2.23 |
| debate | 2.66, 2.59, 2.30 | 2.67, 2.58, 2.28 |
| deep_research | 5.98, 6.13, 4.76 | 6.04, 6.14, 4.75 |
| extract_heavy | 5.74, 5.89, 6.23 | 9.06, 8.43, 12.56 |
| fact_check | 6.25, 7.53, 8.21 | 10.60, 11.09, 9.36 |
| majority_vote | 8.75, 15.72, 12.31 | 8.48, 15.52, 12.31 |
| map_reduce | 6.74, 5.76, 6.58 | 6.98, 5.88, 6.57 |
| rag_eval | 7.30, 8.91, 9.71 | 8.83, 9.02, 11.44 |
| react_chain | 0.99, 0.99, 0.99 | 0.99, 0.99, 0.99 |
| screening | 7.13, 8.72, 9.19 | 7.81, 8.01, 9.76 |
| ticket_triage | 9.34, 10.52, 13.57 | 9.55, 10.52, 13.41 |
| tree_of_thought | 5.03, 5.21, 5.54 | 5.36, 5.23, 5.66 |

Nearly all of the gain is in four scripts with local work: code_repair, extract_heavy, fact_check and rag_eval.
The shell's `time` showed CPU falling by a third, from 74 s to 50 s. That is not a gain: it counts only children that were waited for.

The two runs of `speedup.py --paired --no-twins` gave 4.94x and 5.71x. The first began at a load of 38, and the second at 15.

## A loss that only timing found
`8d8b5d4` held lookups behind any side effect that may sleep. The workloads' side effects share a retry loop with a back-off, so
ticket_triage fell to 2.75x, 1.17x and 1.21x, and fact_check to about 2.4x. The mean was 4.16x, 3.89x and 3.98x, below asyncio's.
Every output was right. One short script, run at thirteen commits side by side, found the cause. `ed75a81` fixed it.

## Overhead, old and new in turn
`overhead.py`, three pairs each, with the cases side by side on pinned cores. A dash is a pair that a limit of 36 s cut off.
Running them side by side saved time and cost precision: the host was contended, most of all in the first round.

| Added | `87f758e` | `2732a6f` | |
|---|---|---|---|
| `start`, ms | 28, 31, 31 | 59, 67, 58 | worse |
| `call`, ms | 2.5, 2.3, 0.7 | 1.0, -1.2, 2.6 | noise |
| `call-10ms`, ms | 5.4, -0.2, 0.3 | 5.0, 3.4, 1.4 | worse; five more pairs on a busy machine gave 2.9 |
| `call-60ms`, ms | 4.4, 1.0, 1.0 | 8.7, 0.7, 2.2 | noise |
| `function-effect`, ms | 1.9, 1.4, 1.2 | 0.32, 0.36, 0.32 | better |
| `effect`, ms | 10.5, 7.2, 5.7 | 5.3, 1.2, 6.5 | noise |
| `commands`, ms | -, 6.2, 2.8 | -0.8, 7.6, 6.8 | noise |
| `log`, µs | 7.6, 8.0, 7.5 | 0.4, -0.1, 0.0 | better |
| `clock`, µs | 0.52, 0.51, 0.44 | 0.95, 0.67, 0.88 | worse |
| `monotonic`, µs | 0.77, 0.39, 0.49 | 0.66, 0.88, 0.79 | probably worse |
| `read`, µs | 9.0, 5.6, 5.9 | 51, 51, 58 | worse |
| `create`, µs | 406, 389, 329 | 368, 395, 418 | the same |

Two were run again, old beside new at `ed75a81`, five pairs each at a load of 20. `call-10ms` added 0.9 ms and 2.0 ms, or 1.06x (1.03 to
1.08) and 1.14x (1.12 to 1.16). `read` added 2 µs and 27 µs. So both are slower, by less than the table says.

On a busy machine, `write` added 109 µs and `stat` 8 µs. `cpu-bound` gave ratios from 0.29 to 1.05, which say nothing.

Sixteen outside scripts whose result a prefetch can change all printed what plain Python did, at a load of 38. One, a crowd of
copies on few cores, took 1.14 times as long, for an aim of 1.05.

## The figures of `87f758e`
These were published with that release, and none is current.

These time single scripts under `lookahead run`. [load-figures.md](load-figures.md) has the cluster. Unless a row says otherwise, figures
are from one otherwise idle machine with 32 AMD EPYC cores and CPython 3.13, with default settings and no branch counts
from earlier runs. Servers are simulated, at a quarter of real latency. Every answer is checked against plain Python.

### Against asyncio by hand

Twelve plain scripts of 57 to 134 calls, each with a twin that was parallelised by hand. Speedups are over a real plain
run, start-up included, with seeded answers. The columns are seeds 0, 1 and 2.

| Script | lookahead | asyncio by hand |
|---|---|---|
| code_repair | 2.21, 2.09, 1.91 | 2.63, 2.91, 2.76 |
| debate | 2.68, 2.60, 2.30 | 2.50, 2.40, 2.13 |
| deep_research | 6.07, 6.15, 4.77 | 6.14, 5.94, 4.80 |
| extract_heavy | 4.82, 4.82, 4.87 | 5.96, 5.86, 5.85 |
| fact_check | 5.67, 6.66, 6.92 | 7.34, 7.94, 8.56 |
| majority_vote | 9.07, 15.29, 12.35 | 9.10, 15.99, 12.44 |
| map_reduce | 7.33, 6.15, 6.86 | 6.43, 4.97, 4.79 |
| rag_eval | 7.99, 7.81, 8.28 | 6.67, 6.35, 6.04 |
| react_chain | 1.00, 1.00, 1.00 | 1.00, 1.00, 1.00 |
| screening | 8.29, 8.54, 9.23 | 4.38, 4.69, 3.06 |
| ticket_triage | 9.89, 10.44, 13.43 | 9.29, 10.32, 12.31 |
| tree_of_thought | 6.18, 5.39, 6.44 | 3.35, 3.48, 3.28 |
| **Geometric mean** | **5.03, 5.18, 5.20** | 4.62, 4.84, 4.46 |

That is 1.09, 1.07 and 1.17 times asyncio, for an aim of 1.1. The tag `baseline`, run in turn with it, gave 4.74x, 4.86x and 4.75x.
lookahead wins where it can guess. It loses, at 0.69 to 0.84 times the twin, on three scripts whose twins put off local work or a
call's result until later. lookahead runs the script in order, so it cannot.

The table is from an outside harness with its own simulator, at commit `0e89beb`. `python benchmarks/speedup.py --paired`
makes the same comparison on the project's simulator. Two other tools that overlap calls, spec-ptc 0.1.1 and APPL 0.2.2,
were measured earlier on these scripts with only mechanical edits, at 1.21x and 1.22x; they were not run again.

### What it costs

| | Figure | Method |
|---|---|---|
| Extra model time over the twelve | 7.7%, 7.0% and 6.8% | `speedup.py --paired --no-twins`, three runs |
| The same on a new task, with no counts | 6.6% | `speedup.py --no-twins --state DIR --task NAME --work 0.1` |
| The same on five more tasks, each with the counts of those before | 9.2%, 7.1%, 7.1%, 7.1% and 9.5%, for an aim of 10% | The same. Of three tasks at an earlier commit, one gave 10.9%. |
| The most on one script | 38% on the default task and 92% on another, both on screening | The runs above |
| CPU of all processes, over plain Python | 2.01x, 2.11x and 1.97x, for an aim of 1.75x | The first row's runs |

The rows on other tasks were measured with CPython 3.11, on four cores of a busy machine. About half of the extra CPU goes on the
shadow's passes and trials, and over a quarter on local work that is done twice.

Through `lookahead submit --wait`, with truly random answers, 5% of calls failing and a quota of 500 that is not
cancellable, the twelve gave 5.02x for 17% extra model time. That is one run on the same four cores, against an estimate of
the plain time: local work plus the calls' latencies. tree_of_thought wasted most, at 59%, as a wrong guess then runs to
its end. A pure chain, react_chain, took 1.3% extra over 20 such runs, and 4% at worst.

### Scripts written blind

`benchmarks/fresh` has ten batches of ten or twelve scripts in other styles, written by a model that had not seen the
shadow. Each batch was timed, and the shadow was then improved. The aim is 85% of ideal on a first try.
**The newest batch missed it, at 79%.** Only batch 9 has met it. No answer was wrong in the latest runs.

`speedup.py --no-twins --sure FOLDER`, one run each, with CPython 3.11 for batch 8 on and for the latest figures. The machine
was busy. The latest figures are from commit `24e7d70`, with seven scripts at once on six cores. Each script's share is
capped at 100%.

| Batch | First try: speedup, share of ideal, extra model time | Share without the cap | Latest | Latest share of the bound with no guesses |
|---|---|---|---|---|
| 1 | 2.70x, 40%, 10% | 44% | 5.25x, 77%, 11% | 94% |
| 2 | 4.77x, 75%, 15% | 91% | 5.25x, 80%, 11% | 96% |
| 3 | 3.69x, 70%, 10% | 74% | 4.39x, 85%, 12% | 95% |
| 4 | 3.74x, 60%, 18% (nine of ten scripts) | 60% | 3.71x, 68%, 16% | 97% |
| 5 | 4.20x, 79%, 14% | 94% | 4.10x, 78%, 12% | 94% |
| 6 | 2.42x, 55%, 20% | 62% | 2.66x, 58%, 29% | 96% |
| 7 | 2.95x, 70%, 19% | 71% | 3.53x, 81%, 15% | 93% |
| 8 | 7.02x, 72%, 2% | 72% | 7.81x, 79%, 2% | 97% |
| 9 | 9.07x, 94%, 6% | 107% | 8.81x, 90%, 4% | 95% |
| 10 | 3.90x, 79%, 13% | 98% | The first try | 92% |

The first tries of batches 8 and 9 were measured afterwards, at the commits that added them (`8960c8a` and `3ac9478`). So there
is no record that those two were still unread then. Batches 8 to 10 had their first tries five scripts at once on six cores.

| Yardstick | A call starts | Why a script can pass it |
|---|---|---|
| Ideal | Once the results whose words it quotes have arrived. Every branch, number and label is foreseen, so a sort by model comparisons, or a prompt that quotes a score, has no wait. | The shadow guesses what a read will return after a write. |
| No guesses | Once every result has arrived that can change its arguments, or whether it is made. Those are found by running the script again with one result changed. A rare or joint cause can be missed. | The same, and any other right guess. |

Five of the 106 scripts are under 80% of the bound with no guesses: placement_test (49%), fleet_maintenance (64%), rag_ingest
(66%), churn_notebook (68%) and conference_schedule (78%).

An outside set of 20 small scripts has one idiom each, such as an SDK's marked method, a stream or a token counter. At a tenth
of real latency, all gave plain Python's output, and 86% or more of their best speedup. That is one run, four at once on six cores.

### Where there is nothing to gain

`python benchmarks/overhead.py CASE`, against paired plain runs, with CPython 3.11 on a 32-core EPYC whose host has other
tenants. Each figure is the median, with the range of the pairs. The aims are 1.05x, 150 ms at the start and 1 ms a call.
Figures in bold miss them.

| Case | `CASE` | Over plain | Pairs |
|---|---|---|---|
| Start-up | `start` | 42 ms (three medians: 34 to 45), with CPython 3.13 | 27 |
| Each request in a chain, answered at once | `call` | 0.4 ms (0.2 to 0.7) | 6 |
| The same, answered in 10 ms | `call-10ms` | 0.5 ms (0.1 to 0.8), 1.04x | 6 |
| The same, answered in 60 ms | `call-60ms` | **1.8 ms**, 1.03x (1.02 to 1.03) | 3 |
| 40 requests of 0.25 s, start-up included | `chain` | 1.02x (1.01 to 1.02), which is **3 ms** each | 6 |
| Each side effect that is a function | `function-effect` | 0.7 ms (0.6 to 0.8) | 6 |
| Each side effect that is a request | `effect` | **3.8 ms** (3.5 to 5.6), with two syncs and a new connection | 3 |
| Each shell command of 25 ms, as a tool | `commands` | **2.8 ms**, **1.11x** (1.10 to 1.14) | 3 |
| Requests of 0.25 s with long prompts | `long-prompts` | 1.03x (1.03 to 1.04) | 3 |
| The same with long answers | `long-answers` | 1.01x (1.01 to 1.02) | 3 |
| A line of log for each 0.27 ms of computing | `logged` | **1.18x** (1.12 to 1.26) | 3 |
| A chain with local work, on one core | `one-core` | 1.01x (0.99 to 1.02) | 3 |
| A chain with a 2 GB heap | `big-heap` | 1.03x (1.01 to 1.04) | 3 |
| CPU-bound code | `cpu-bound` | 1.01x (0.87 to 1.02) | 3 |
| The same on one core | `cpu-bound-one-core` | 0.95x (0.91 to 1.09) | 6 |
| 20 chains whose imports and local work saturate 2 cores | `crowded` | 1.04x (0.92 to **1.12**) | 6 |
| 20 chains of sleeps on 2 cores, where start-up counts ten times | `crowded-naps` | **1.08x** (1.03 to 1.10) | 3 |
| 3,000 chained sleeps of 1 ms | an outside harness | 1.03x (1.03 to 1.04) | 3 |

Times of CPU-bound code vary by more than any cost. Counted by callgrind, it takes 0.998 times the instructions of a plain run.

Loops that do one thing and nothing else, three to six pairs each. A loop is within 5% once each round does twenty times the
added time in other work.

| Each round | `CASE` | Added | Over plain |
|---|---|---|---|
| `random.random()` | `random` | nothing | 1.0x |
| `print` | `print` | 0.02 µs | 1.05x |
| `id` | `id` | 0.02 µs | **1.2x** |
| `time.time()` | `clock` | 0.3 µs | **3.8x** |
| `time.monotonic()` | `monotonic` | 0.3 µs | **4.3x** |
| `datetime.now()` | `now` | 0.8 µs | **4.6x** |
| `os.urandom(16)` | `urandom` | 1.6 µs | **3.6x** |
| `uuid4()` | `uuid4` | 1.8 µs | **1.8x** |
| Open and read a file | `read` | 2 µs | **1.2x** |
| Log a line | `log` | 6 µs | **3.6x** |
| Open a file and append to it | `write` | 75 µs | **5.6x** |
| Make a new file | `create` | 290 µs | **5.8x** |

CPU grows in line with the number of calls. On 3 cores of a busy machine, two pairs each:

| Calls of 20 ms, in independent pairs | CPU a call | Plain Python's | Speedup |
|---|---|---|---|
| 400 | 8.8 ms | 3.5 ms | 2.9x to 3.3x |
| 4,000 | 6.5 ms | 2.1 ms | 2.9x to 5.0x |

## The figures that the manual gave at `9e71088f`

Each names the commit or release at which it was measured. Bold figures missed their aims.

### Single scripts

These are geometric means of the speedup under `lookahead run`, with CPython 3.11 and no history from earlier runs.

| Scripts | Speedup | Aim | At | Method |
|---|---|---|---|---|
| Unedited: ten everyday scripts by a model that had not read the source | **2.79x, or 79% of their best.** On a cluster, **2.68x.** The worst gets 1.49x. | 90% | `8e4b16bd` | [One run each](everyday-scripts.md) of `benchmarks/everyday/run.py`, on full cores, with marks given as options |
| Unmarked: 15 public programs, unedited | **3.30x** | 4x | `935febd`, before 0.4.0 | [One run each](kept-back-programs.md), with `--prefetch models` and calls of 1 s |
| Unmarked: ten scripts by a model that had not read the source | **4.24x** | No loss from the 5.2x of 0.3.0 | The same | The same. One posts webhooks to its model's server, which drops its guesses. |
| Unmarked: the load generator's six | 4.6x to 7.6x, by script. Under a cancellable quota, the four that use the Responses API get **0.9x to 1.1x**. | | 0.6.0 | One run of `lookahead bench --unmarked 1 --not-cancellable --rate 900 --seconds 40 --seed 3 --scale 0.2 --runners 1 --gateways 1 --quota 200 --baseline estimate --profile light`, on three cores |
| Marked: our twelve workloads | **5.25x, 4.95x, 5.21x** | 5.7x | `9d082184` | `benchmarks/speedup.py --no-twins --jobs 3`, on five cores, at a quarter of real latency. Extra model time was 5% to 6%. |
| The twelve rewritten for asyncio, without lookahead | 4.64x, 4.93x, 4.63x | | `ed75a81`, before 0.4.0 | An outside harness, where lookahead got 5.29x, 5.49x and 5.45x. `benchmarks/speedup.py --paired` makes the same comparison. |

Of 14 unedited scripts from a search for lost overlap, 5 came within 80% of their best possible speed in 0.6.0, and **the others reached 60% to 79%** (medians of three runs on nine busy cores).
Most have a best near 1.2 s, beside which the runtime's start counts. [The journal](families-of-misses.md#what-was-left) has each one.

For 0.2.0, all processes together took **1.79 and 1.89 times** plain Python's CPU, for an aim of 1.4 (`benchmarks/speedup.py --paired --no-twins`).

#### Frameworks

`benchmarks/frameworks/run.py --jobs 15` runs 44 loops of 12 inputs, with calls of 1 s. At `64033c2`, before 0.4.0, 40 came within 80% of the best possible speed on an idle machine
(medians of three runs), and 29 on a busy one. The misses were Anthropic's tool runner (18%), a reused AutoGen team (24%), an MCP tool (34%) and LangGraph's parallel nodes (77%).

The loops cover the SDKs of OpenAI, Anthropic, Google and AWS, and LangChain, LangGraph, the OpenAI Agents SDK, pydantic-ai, LlamaIndex, DSPy, instructor, litellm, smolagents,
AutoGen, Haystack, CrewAI, Agno, Strands, Microsoft Agent Framework, Semantic Kernel and Google ADK.

### Many calls in flight

`benchmarks/wide.py` makes three rounds of calls of 1 s. These are single runs of 0.6.0 on three busy cores. A call costs the script's process 3 to 5 ms more than under Python,
so it makes about 250 a second at most. A replay takes 10 to 24 ms a call (`--resume`).

| In flight | Python | lookahead |
|---|---|---|
| 100, by aiohttp | 3.6 s | **4.3 s** |
| 600 | 4.1 s | **9.4 s** |
| 2,000 | 6.1 s | **55 s** |
| 300, by OpenAI's async SDK | 6.6 s | **9.3 s** |
| 300, by a thread pool | 4.5 s | **8.9 s** |

### Where there is nothing to gain

`benchmarks/overhead.py CASE` compares a script with plain Python. These are medians of three or more pairs on a shared host, for 0.2.0, or `a4cc418` in the last two rows.
The aims are 1.05x, 150 ms at the start and 1 ms a call. A loop is within 5% once its other work takes twenty times the added time.

| What | `CASE` | Added time, or time over Python's |
|---|---|---|
| Start-up | `start` | 59 ms |
| A request in a chain | `call`, `call-10ms`, `call-60ms` | **2.0 to 3.4 ms** |
| A chain of requests of 0.25 s | `chain`, `long-prompts`, `long-answers` | 1.02x to 1.04x |
| A side effect that is a function, or a request | `function-effect`, `effect` | 0.32 ms, **5.3 ms** |
| A tool that runs a command of 25 ms | `commands` | **1.27x** |
| Computing, with a line of log for each row | `logged` | **1.07x** |
| A chain on one core, or with a 2 GB heap | `one-core`, `big-heap` | 0.99x, 1.05x |
| CPU-bound code on one core, in two pairs | `cpu-bound-one-core` | 1.02x, **1.36x** |
| 20 scripts on 2 cores that compute, or that sleep | `crowded`, `crowded-naps` | 1.01x, **1.11x** |
| Reading a clock; system randomness | `clock`, `now`; `urandom`, `uuid4` | **0.8 to 1.1 µs; 3.0 to 3.2 µs** |
| A `stat`, or a SQLite query | `stat`, `query` | **10 µs, 15 µs** |
| Opening a file to read, append to or create it | `read`, `write`, `create` | **30 µs, 154 µs, 253 µs** |

A small database or Redis call takes 0.13 to 0.76 ms more (`benchmarks/drivers.py`, at `86becf5`). On a cluster, a side effect also waits twice for the store.

### Quotas and teams

These are from before 0.4.0.

| Script in `benchmarks/` | Case | Result |
|---|---|---|
| `quota_pressure.py` | Needed calls fill 80% of the quota, on a busy machine | The median speedup is 1.83x to 1.88x under 200 slots, with a worst chain of **0.94x**. Under a limit on requests a minute, it is 1.00x. |
| `congestion.py` | A provider shrinks or limits its rate, on a virtual clock with 20 seeds | No script saw a refusal. The slowest chain took up to **1.11 times** its time in order, or **1.56 times** under a rate with no headers. |
| `batch_tail.py` | A batch needs all of 200 slots for ten minutes, on a virtual clock | It takes 1.02 to 1.05 times that floor, against 1.08 to 1.45 in order. |
| `teams.py` | Of 50 teams, one submits 100,000 rows while half of the runners are replaced, on three busy cores | Shares were within 8.4% of the weights, and a budget was passed by at most 267 tokens. Other teams' runs took up to 16 s to start. |

### Commands

These too are from before 0.4.0.

| Script in `benchmarks/` | Result | Cores |
|---|---|---|
| `runner_costs.py` | A script on the openai SDK makes its first call 0.07 s after its submit. | 4, idle |
| `commands.py` | With 20,000 runs, a command takes 0.1 to 0.4 s, or up to 1.6 s for 10,000 rows or 64 MiB of logs. | 2, shared |
| `batches.py` | For 100,000 rows, a submit takes 5 to 8 s, and `results` 5 to 6 s. | 3, shared |
| `search.py` | With a million runs, a search takes 10 to 85 ms, or 0.35 s if 100,000 old runs match. | 32, busy |

## `collapse.py` again

It then ran three times on nine cores, with the source of `97f7222e`. Each time calls were back at 92% to 94%, no live gateway was deposed, and no answer was wrong.
Two runs failed on their links: 11,322 and 11,197 of 12,024 were up at the end, where it wants 99%. So that is the likely cause of the earlier failure too.
The nine cores were nearly full, and in one failing run the stand-in runners were 3.4 s late. Whether the rig or the gateways let those links go was not traced.
