# Figures for the release

What did the work since `87f758e` gain, and what did it cost? The twelve workloads are 7% to 13% faster, for about 5% less CPU.
Start-up, short requests, clock readings and file reads got slower. [benchmarks.md](../docs/benchmarks.md) has the current figures.

## The twelve, old and new in turn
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

### Commands

These too are from before 0.4.0.

| Script in `benchmarks/` | Result | Cores |
|---|---|---|
| `runner_costs.py` | A script on the openai SDK makes its first call 0.07 s after its submit. | 4, idle |
| `commands.py` | With 20,000 runs, a command takes 0.1 to 0.4 s, or up to 1.6 s for 10,000 rows or 64 MiB of logs. | 2, shared |
| `batches.py` | For 100,000 rows, a submit takes 5 to 8 s, and `results` 5 to 6 s. | 3, shared |
| `search.py` | With a million runs, a search takes 10 to 85 ms, or 0.35 s if 100,000 old runs match. | 32, busy |
