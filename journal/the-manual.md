# A shorter manual

The README had 5,256 words, most of them its 115 known issues. `docs/` had 38,700, and its figures mixed two dozen commits and three designs. The aims were 1,200 and 20,000 words.
Counts are by `wc -w`, which takes a table's bars for words.

| Option | Verdict |
|---|---|
| Tighten the wording | The pages were already terse, so this gains little. It is all that the promises would allow, and they were left as they were. |
| Cut what a user or operator cannot act on: thresholds of heuristics, steps of protocols, and exceptions that only end in a park, which names its own cause | Chosen. The source has the constants, and this journal their reasons. `ae331500` has the longer pages. |
| Also cut options, limits, formats and the cases in which a call waits | Rejected, though only that would reach 20,000. The promises are defined by those cases, and the rest is looked up. |

The README now has about 1,050 words. **`docs/` has about 30,000 without the known issues, so that aim is missed.** No figure was measured again, since the machine's load was near 100.
The benchmarks page names the age of each, and those for unmarked public programs, frameworks, overhead and teams are from before 0.4.0.

## Figures that left the manual

These are of earlier designs, and no other entry has them all. "Now" was 0.4.0's data path.

An outside harness froze nodes under 180 chains of 4 s calls, with 75% of the quota needed, on eight idle cores. It ran 0.3.0 and `6a61c84` in turn, three times each.
A lost runner now costs more, since [its calls are asked again](../docs/protocol.md#who-sends-a-call).

| Seconds lost: range of the medians; most | 0.3.0 | Now | Aim |
|---|---|---|---|
| A runner is lost: its runs | 2.4 to 3.3; 7.0 | **6.5 to 6.8; 8.8** | 4 |
| A gateway is lost: its runs (at `4eeb26d`) | 4.5 to 7.0; 8.3, and 20 restart | 0.4 to 0.9; **3.4**, and none restarts | 3 |
| A zone is lost: runs that change gateways | 9.5 to 11.6; 13.9 | 1.9 to 2.4; 5.5 | 10 |
| The same: runs that restart | 11.2 to 12.7; 19.3, and 4 to 6 park | 9.4 to 10.0; **13.9**, and 3 park on a side effect | 10 |

`python benchmarks/fault_table.py --calls 11` runs 60 chains of 2.4 s calls. These are single runs on four cores of a busy machine, by `738ed29`.

| Fault | Runs delayed | Seconds lost: median, most | All at full speed after |
|---|---|---|---|
| The primary is lost | 51 | 1.2, 2.4 | 2.9 s |
| The runner with 26 of the runs is slow † | 26 | 5.9, 8.9 | 11.7 s |
| A gateway runs for a tenth of each second | 15 | 1.1, 2.2 | 4.5 s |
| The runner with 29 of the runs gets SIGTERM | 30 | 3.6, 5.5 | 6.6 s |

† This row is by `106a780`, with `--calls 8`. The row for SIGTERM is from before each move began with [a trial replay](tryouts.md), which adds a second start.

Commits stall for 0.7 s if the store's primary is killed, 1.6 to 1.9 s if it is cut off, and 2.6 to 3.5 s if it is frozen. None of 56,017 was lost
(`benchmarks/failover.py --repeats 2`, by `9890b84`). A primary that is cut off is now noticed 0.5 s later, which was not timed again. When 2,000 scripts were cut off at once with 128 cores left, all were running again in 9.7 s (`benchmarks/failures.py deaths`, by `fbc24e3`).

The README's script took 22.7 to 23.2 s under Python, and 7.8, 21.0, 8.4, 6.8, 7.0 and 7.4 s under lookahead (`scripts/demo --prefetch models script.py`). The first three runs
were at `9890b84`, and the rest at `4eeb26d`. They had two cores of an overloaded machine, whose load average passed 300 during the first three.

A tool call takes 0.2 to 0.8 ms of CPU, and its first call 2 to 25 ms (`benchmarks/tool_calls.py`, by `41d4505`). A small database or Redis call takes 0.13 to 0.76 ms more than
under Python, and a query for 100,000 rows takes 123 ms instead of 91 (`benchmarks/drivers.py`, by `86becf5`). CPU grows in line with the number of calls: for 0.2.0, it was 9.4 and 8.5 ms a call
in `400-calls` and `4000-calls`, against Python's 2.8 and 2.2 ms. These are all from a busy machine. On a cluster, a side effect also waits twice for the store.

| Script in `benchmarks/` | Result | Hardware | By |
|---|---|---|---|
| `store_load.py` | The store saves 10,000 results a second, with a p99 of 69 to 78 ms at best. | Virtual machines | `8259609` |
| `store_locks.py` | With 36 gateways, of which half keep being deposed, and commits held for 0.3 s, at most 5 connections wait for a lock, and no save does. | Four shared cores | `45800084` |
| `aged_store.py` | While runs are sealed and expire, 9,600 saves a second had a p99 of 32, 115 and 44 ms in three short runs. | 32 idle cores | `0525602` |
