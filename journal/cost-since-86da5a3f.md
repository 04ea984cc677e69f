# What the fixes since 86da5a3f cost together

`python benchmarks/speedup.py --no-twins --jobs 12` ran on 86da5a3f and on the new code alternately, on 32 cores. No answer was wrong.

| New code | Speedup, old | Speedup, new | Seconds that the cores waited for their host, old and new |
|---|---|---|---|
| f3fa2e20 | 4.79x | 4.85x | 0 and 0 |
| f3fa2e20 | 5.29x | 5.05x | 1 and 0 |
| f3fa2e20 | 5.09x | 5.07x | 0 and 2 |
| f16cc83f, earlier | 4.80x | 4.15x | 22 and 180 |
| f16cc83f | 4.78x | 4.52x | 95 and 88 |
| f16cc83f | 5.38x | 5.18x | 2 and 1 |

The worst single case at f3fa2e20 was `screening` in the second pair, which fell from 7.35x to 5.59x. At f16cc83f it was `extract_heavy`, from 9.26x to 4.86x.
These are local runs. Neither the cluster, a batch nor any single fix was timed this way.

## Costs that those workloads do not meet

| Fix | Cost | How it is known |
|---|---|---|
| Tight appends are compared | A flushed append takes 25 microseconds for 6, and 100 bytes of record | Timed on a busy machine |
| A statement is made again only on the same rows | Three or four more round trips for a PostgreSQL transaction that updates. On a cluster, a wait for the store at each write in a transaction. A resume can wait 11 s. | From the code |
| Servers' edits are saved | A listing of the run's folder after each call that follows a side effect | From the code |
| Retries watch C code | They stay traced | From the code |
| A stream that is left keeps its slot | A local quota of 3 or more keeps one slot spare | From the code |

## Parks

Of the 200 scripts in `benchmarks/resume`, 39 park locally and 40 on a cluster, as before. Seven lacked their libraries. This was counted before the last fixes to retries, threads and feeds.

| Reason | Local | Cluster |
|---|---|---|
| Unrecorded sends | 14 | 13 |
| Databases and locks | 8 | 9 |
| C code | 5 | 6 |
| Replay differs | 5 | 5 |
| Files | 4 | 5 |
| Cut short, or a daemon gone | 3 | 2 |
