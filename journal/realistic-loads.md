# Loads on the realistic profile, and four times the load

The figures are in [load-figures.md](load-figures.md#results). This is how they were made, and what they showed.

    lookahead sim --processes 3 --output seeded --hang-up never --tls --tokens-per-second 60      # on each of three machines
    lookahead bench --cluster cluster.toml --sim ... --baseline estimate \
        --rate 40000 --warm-up 90 --seconds 120 --cool-down 20      # or --rate 10000 --warm-up 40 --seconds 110

Runners had 8 cores for every ten, gateways 2 each, and stores 8. For 0.1.0, today's `bench` and `sim` were laid over `87f758e`. Its load of 40,000 ran on a second set of machines, and all the others on one set.

## The loads overlapped

A chain takes up to 14 minutes, so each load began before the last had ended. That makes these figures somewhat worse than a clean run's:

| Load | Beside it |
|---|---|
| 40,000, calm | The next load began 360 s in, and its failures hit the last few hundred runs, which are the worst 1%. Three of them parked. |
| 40,000, with failures after 113, 143 and 173 s | The end of the calm load. The lost machines came back at about 350 s, and 0.1.0's load began at 440 s. |
| 10,000, 0.1.0 | The last third or less of the one before. |
| 10,000, `90a010e` | The last 247 runs of 0.1.0's. |
| 160,000 | After its last arrival, another load on most of its machines. |

That other load was `e90ba3d`, which has cheaper passes, at 40,000 an hour. It was stopped with 439 of 2,309 runs unfinished, and its first minutes shared the cores with 4,800 scripts. It showed no gain (a median
of 1.7x to 2.5x, and 27 s of CPU a script), but proves little.

## 40,000 an hour is bound by the runners' CPU

At 11 scripts a second, 240 cores are 22 s for each. In order, a script takes 16 s; with lookahead it took 28 (98 runs each way on one machine, at `--scale 0.2 --work 5`: 1.70 times). So the load needs 310 cores before
any are left free, and the same code gave 6.0x at a quarter of the rate. The median fell as the cores filled: 4.0x for the first 30 s of arrivals, 2.9x at 120 s, and 2.1x from 150 s on.

| Script | Shadow's CPU, s | Passes | Calls that were early |
|---|---|---|---|
| `extract_heavy` | 39 | 25 | 75% |
| `code_repair` | 34 | 44 | 27% |
| `react_chain` | 26 | 51 | none |
| `rag_eval` | 25 | 40 | 61% |
| `map_reduce` | 15 | 15 | 91% |
| `majority_vote` | 4 | 12 | 96% |

The first two include local work done by workers. Of 150 runs, 112 had a pass that ran out of its second of CPU. A chain lost 0.2 s a call. The gateways used 0.66 of a core each, and 1 s for each script. Why a save's p99 was 0.14 s
or more even at 10,000 an hour was not found.

With the three failures, the 1,614 runs that were live through any of them had a worst 1% of 0.57x, against 0.88x for the same arrivals in the calm load. A run that moved alive lost a median of 1.6 s, and one that restarted 59 s: it repeats
its work on cores that were full before a tenth of them went.

0.1.0 grew each script's process to about 380 MB, and its snapshot and pass likewise. At 40,000 an hour it filled a machine's 32 GB in 145 s, having finished 11 runs against 377. At 10,000 it took over 120 s of CPU for each script. The growth
ended with the commit that removed the heap watcher.

## 160,000 an hour

Four generators ran `--profile light --work 0 --rate 40000 --warm-up 60 --seconds 600`, with seeds 0 to 3. From the eighth minute, 2,580 to 2,720 runs ended each minute, against 2,680 arrivals, with about 4,800 live and under 30 queued.
The store held 4.4 GB, and had written 6.4 GB of log. A first try, on 216 cores and 12 gateways, filled both, and its queue grew by 7 runs a second.
