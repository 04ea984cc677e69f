# What a script costs the primary

## The problem
At 160,000 scripts an hour on real machines, the primary was the first limit. It made 6,000 transactions a second, and 18 MB of log that rose to 50 MB once sealing began.
After a failover it never recovered: saves took 0.5 to 2 s, and clients heard of their runs' ends 20 to 150 s late. The aim for a script is 0.08 s, 50 transactions and 300 KB.

## Where it went
`benchmarks/gateway_cpu.py --live 14 --runners 500`, with a shelf open, sealing on, and `pg_stat_statements` and `pg_walinspect` loaded. One real gateway stands for 24.
These are single runs on four cores of a machine whose load was 100 to 220, and other changes came between them.

| For one script | Before, at 5,600 an hour | After, at 4,500 an hour |
|---|---|---|
| The primary's CPU | 0.171 s | 0.096 s |
| Of that, with no runs. It is about 35 ms a second, mostly the leader's and the store node's, so 24 gateways share it. | 0.022 s | 0.030 s |
| Transactions that write | 113 | 56 |
| Of those, saves | 87 | 40 |
| Log | 493 KB | 387 KB |
| Of that, saves | 397 KB | 294 KB |
| Reports of usage | 43 KB | 31 KB |
| Sealing, of the 0.6 and 0.9 runs that ended for each script's worth of calls | 25 KB | 41 KB |

At the target's rate for a gateway, 7,300 an hour (`--live 14 --echoes 19 --runners 600`, too short for sealing), a script took **0.075 s, 41 transactions and 343 KB**.
With the old 5 ms gap it took 0.085 s and 55. Sealing adds about 3 ms, one transaction and 60 KB. Other work filled those cores, so needed calls outlasted their
servers by 81 and 96 ms, and **whether 30 ms is kept is not known**. Before these changes it was 27 ms, on quieter cores.

By `perf`, only a third of a save's CPU is in its function. The rest is the commit, the sync, TLS and waking the senders of the log. So the number of commits decides.

## Each change by itself
The saves of twelve recorded scripts were played through the real saver and sealer, by three writers that each stood for one of 24 gateways, at 1.85 scripts a second.
Each row adds to the last, and has two runs of 10 s. It has no heartbeats, ledger or usage.

| For one script | Primary, ms | Transactions | Log, KB | An awaited save, median ms |
|---|---|---|---|---|
| Before | 94, 87 | 76, 76 | 425, 426 | 3.1, 2.6 |
| Simpler plans in `save`, and a plain update of the count | 90, 87 | 72, 76 | 405, 412 | 2.9, 2.5 |
| **All gateways together make 1,500 commits a second** | 55, 60 | 37, 37 | 399, 408 | **11.0, 11.3** |
| Smaller rows | 56, 58 | 37, 37 | 336, 337 | 11.4, 11.5 |

Spacing is nearly all of the gain in CPU, and it is a trade: each awaited save of a full gateway waits 8 ms more. Up to seven gateways keep their 5 ms, and a gateway that
is within its share does not wait. The old rule never spaced a write that followed one of a single run, so at middling loads it did nothing.

| Rows of a script, without output | KB | ms to compress |
|---|---|---|
| Deflate at level 1 | 180 | 11 |
| With a preset dictionary, written by hand from the runtime's entries, HTTP and two APIs | 149 | 12 |
| And the sizes of a stream's chunks in place of their ends | 129 | 12 |
| **And level 6** | **115** | 18 |
| zstd 3. It is not a dependency of local runs. | 164 | 3 |
| zstd with a dictionary trained on half of the scripts. It learns the simulator's words. | 104 | 3 |

| With 4,800 live runs | Before | After |
|---|---|---|
| A look at 200 followed runs of other gateways | 4.7 ms | 1.5 ms. `sizes` has the last offsets. |
| New output of 20 of them | 28 ms and 20 barriers | 0.9 ms and one |
| One run's output | 1.4 ms, half of it planning | 0.7 ms |

| Smaller changes, for one script | Before | After |
|---|---|---|
| The ledger writes only what is raised, and it and the marks have their barrier inside | 16 transactions, 8.5 KB | 7, 4.9 KB |
| Sealing waits 4 s between rounds, and stops at a short page | 0.9 rounds | 0.2 |

## When commits are slow
Three connections serve submits, claims and followers, and each statement held one for a commit. Statements that would wait now leave together, each in its own transaction, under one barrier.
One that fails, or meets a lock for 20 ms, goes again alone. With 1 s added to each commit, and five runs a second submitted and read four times, for 30 s:

| | Submitted, of 150 | Through all five steps | A submit, median s |
|---|---|---|---|
| Before | 30 | 4 | 11.4, and growing |
| After | 142 | 99 | 1.6 |

At first all lanes waited in one line, so a flood of submits held up claims, marks and reports of usage. A model that tested the store kept 2,000 submits waiting, and timed ten claims.
They took 2.5 s at the median and 6.9 s at worst, behind up to 4,074 submits. Now the lanes take turns in each convoy: 0.11 s and 0.2 s, behind up to 486. Each is one run on a busy machine.

## From the real machines, and not measured here
| Seen | Change |
|---|---|
| The first 2 GB went to shelf 0, since shelves waited for sealing to begin. Deleting them row by row made the 50 MB a second. | Shelves turn from the first 64 MB on, and sealing begins with the first run that is due. |
| Saves waited for buffers and for flushes of other pages, with 256 MB of buffers on 32 GB. | An eighth of the memory, and a faster background writer. Not on shared hosts, where each start would touch 20 MB for every GB. |
| `gateways` had grown to 18 MB, and each beat read it whole. Each saved run looked up its owner's term. | Beats read by index, and a save reads its term once. Standbys report every second, so old versions go sooner. |
| `/metrics` took up to a core, to expand 15 minutes of figures key by key. | One pass of sums. |

## What stands in the way
- **The log.** A script has 360 rows, and each costs about 270 bytes beside its data: its key twice, headers, the cipher's 30, and page splits. That is 100 KB. Its sealed object adds 45 to 60 KB
  unless there is a bucket, and its open tries 29 KB. Reaching 300 KB needs fewer rows, which means holding the trail and output for longer at the runner, and losing more with it.
- Inserting without `ON CONFLICT` would save 17 KB, but repeats would then fail whole writes, just when runs move. Not built.
- A promoted standby has no marks of committed rows, so sealing logs each page of the live runs once more. By calculation that doubles the log for two minutes.
- A look at the queue counts all running runs, in 3.5 ms. With a standing queue, 24 gateways could spend half a core so.
