# Loads on a cluster, as published at `a2847cd`

These are the full tables and methods. [Benchmarks](../docs/benchmarks.md) has the current figures.

`lookahead bench` puts a load on a cluster, checks every answer, and compares the waits with sequential runs.

## Running it

```sh
lookahead bench --rate 3600 --seconds 60 --scale 0.1       # starts its own cluster and simulator
```

It needs `pip install '.[cluster,examples]'`, and uses the [simulators](../docs/simulators.md). The default scripts are the 12 in
`src/lookahead/bench/workloads/`. Any script will do that calls the `agent_tools` there, and takes a task name as its argument.

| `--profile` | Model calls |
|---|---|
| `realistic`, the default | Go through the openai SDK, over TLS, to a host name. Prompts have 2,000 to 50,000 tokens, log-uniformly. Half are streamed token by token, and latency follows the answer's length, at 60 tokens a second. |
| `light` | Go through httpx with no TLS. Prompts are short, and nothing is streamed. |

`--scale` shortens latencies and not the SDK's work, so judge the realistic profile's speedups at `--scale 1`.

Arrivals are a Poisson process, and do not wait for earlier runs. Three scripts, drawn by `--seed`, arrive three times as
often as the others. One arrival in ten repeats one of three hot tasks, and the rest have new ones. The same arrivals
then run with `--sequential`, and meet the same answers and latencies. A run's speedup is the ratio of its two waits. A
wait runs from the arrival's scheduled time to its result at the client.

| Option | Use |
|---|---|
| `--warm-up S`, `--cool-down S` | Arrivals before and after the timed ones, so that those meet a full cluster, and gateways that [know the scripts](../docs/quota.md#waste). Sequential runs take about 400 s times the scale. |
| `--work X` | Multiplies the scripts' local work. 0 fits many more on one machine. |
| `--json FILE` | Keeps every run's outcome, and samples of each role's CPU, memory and descriptors. |
| `--baseline only` | Runs only the sequential half. |
| `--baseline FILE` | Reuses the sequential half of an earlier `--json`. |
| `--baseline estimate` | Skips that half, and takes the sum of each run's latencies. That leaves out local work and queueing, so it understates the speedup. |

| Figure | Meaning |
|---|---|
| `finished_an_hour` | Right results that came during the timed span. Without a warm-up it is too low. |
| `first_call_p99_s` | From submit until the simulator saw a call. |
| `result_saved_p99_s` | From a needed result's arrival at the gateway until it was saved. |
| `needed_calls_that_waited`, `of_them_behind_a_guess` | Waits for quota, from the gateways' timelines. |
| `needed_share_of_quota`, `extra_model_time`, `extra_tokens`, `model_calls_a_second`, `most_model_calls_at_once` | From the simulators' logs. |
| `ROLE_cores`, `ROLE_peak_mb` | Of the nodes on this machine, with their children. Shared pages count once. |
| `mb_for_a_live_script` | The runners' memory above their level at the start, over the live scripts, at the busiest moment. |
| `generator_late_p99_s`, `busiest_simulator_cores` | Whether the tools were the limit. If so, add `--workers` or simulators. |

## How an answer is checked

A script writes a checksum of each call and its result, and the random id that came with the answer. A side effect carries a
stamp that the script draws on reaching it. So no two clocks need agree. The run is right if:

- the simulator served each result, for those arguments and under that id, and no result was used twice;
- plain Python, given those results in that order, makes the same calls and prints the same output;
- the simulator saw exactly the script's side effects, in order, each with its stamp and after it had answered all earlier calls;
- no read missed an earlier write.

## Several machines

```sh
lookahead sim --host 10.0.0.9 --processes 4 --output seeded --tls --tokens-per-second 60   # on each simulator machine
lookahead bench --cluster cluster.toml --watch --seconds 1500               # on each machine whose use is wanted
lookahead bench --cluster cluster.toml --sim=http://10.0.0.9:810{0..3} \
    --rate 40000 --warm-up 600 --seconds 300 --cool-down 600 --json load.json
```

Runners need `httpx`, `openai` and `pydantic`, and must be able to look up each simulator's host name, or the `--name` that it
was given. If a simulator lacks the last two options above, `bench` says so and uses the light profile. The cluster's quota should be named `model`. If it is not `--cancellable`, give the
simulators `--hang-up never`.

## Results

From virtual machines (AMD EPYC, PostgreSQL 15, TLS), at real latencies, on a quota that is not cancellable, one load each. Speedups are against
`--baseline estimate`. [The journal](realistic-loads.md) has the commands, and how the loads overlapped. No run gave a wrong answer.
These figures, and those under Sizing, are from 0.2.0 or the commit named. They were not measured again for 0.3.0.

**The realistic profile with all local work,** on 300 runners with 240 cores, 12 gateways and 5,000 slots:

| Scripts an hour | Release | Median speedup | Worst 1% | First call: median, p99 | A save's p99 | Runners' cores in use | For a live script |
|---|---|---|---|---|---|---|---|
| 10,000 | 0.1.0 | 3.0x | 0.52x | 14 s, 63 s | 0.14 s | 190 | 1,020 MB |
| 10,000 | `90a010e` | **6.0x** | 0.99x | 0.16 s, 1.5 s | 0.16 s | | |
| 40,000 | 0.1.0 | Out of memory after 145 s | | | | | |
| 40,000 | `90a010e` | **2.5x** | 0.77x | 0.6 s, 3.4 s | 0.42 s | 226 | 101 MB |
| 40,000, while a gateway, the primary and a tenth of the runners are lost | `90a010e` | 1.8x | 0.55x | 0.9 s, 9.2 s | 1.8 s | | |

240 cores are too few for 40,000 an hour. A script took 28 s of CPU, against 16 s in order, and full cores slow both the scripts and their shadows.
Of the 99 live runs on the lost gateway, 63 moved alive, and 36 started again, most for a stream that they were reading. Three runs parked, until the
gateway came back with their outcomes.

**The light profile with no local work,** at 160,000 an hour for 11 minutes, on 1,029 runners with 392 cores, 24 gateways and 20,000 slots, of which 83% were needed:

| Runs | Median speedup, of four generators | Worst 1% | First call: median, p99 | A save's p99 | Needed calls that waited |
|---|---|---|---|---|---|
| 29,453, none restarted | 6.1x to 7.1x | 0.94x to 0.95x | 0.35 s, 7 to 12 s | 0.26 s | None |

**The store alone** (`benchmarks/store_load.py`) saved 10,000 results a second with a p99 of 69 to 78 ms at best. [The primary's link](store-stalls.md)
was the limit. [benchmarks.md](../docs/benchmarks.md#what-failures-cost) has what each failure costs a run.

**An aged store** (`benchmarks/aged_store.py --like DIR`) stayed level at 160,000 realistic runs an hour, with sealing after 45 s and expiry after 75 s.
Two servers and four writers shared 4 cores of an overloaded machine, so the p99 says little. There, a backlog was sealed at 150 to 180 runs a second, for 11 ms of
a gateway's CPU each, and expired at over 1,500. On 32 cores of their own, with made-up records and 9,600 saves a second,
[three short runs](sealed-runs.md#on-a-machine-of-its-own) had a p99 of 32, 115 and 44 ms.

![The size, log and p99 of an aged store over five minutes](aged-store.svg)

## Sizing

For scripts like the workloads, of about 100 calls each, on those cores:

| Role | Realistic profile | Light profile |
|---|---|---|
| Runners, on machines of their own | 12 s of CPU for each script, plus its own; 100 MB for each live one. Leave a quarter of the cores free. | 5 s; 55 MB |
| Gateways, each with a core to itself | One for each 5,000 scripts an hour ([an estimate](who-sends-calls.md), from `benchmarks/gateway_cpu.py`), with 1 GB | One for each 7,000 |
| Stores | 4 cores each up to 160,000 scripts an hour, and 8 for 10,000 results a second. About 65 KB of disk for each run that is kept, and 0.35 MB for each of the last 11 minutes. | Not measured |

The bundled store has connections for 44. The primary sends
each standby about 2.5 KB for a result, and about a third more once runs are sealed and expire.

## Other benchmarks

| Command | Measures |
|---|---|
| `python benchmarks/speedup.py [FOLDER]` | Single scripts: speedup, share of the ideal, extra model time, the asyncio twins, CPU. |
| `python benchmarks/overhead.py [CASE]` | Paired runs where there is little to gain: start-up, one call, chains, one core, 20 scripts on 2 cores, a 2 GB heap, CPU-bound code, and CPU at 400 and 4,000 calls. |
| `python benchmarks/prefix_cache.py` | The bill for prompt tokens where the provider caches prefixes. |

Each has `--help`. They count the CPU of every process that a command starts, orphans too.
