# What a script costs a gateway, by replay

## The problem
`benchmarks/gateway_cpu.py` gave 0.25 s for a script, and a real fleet took 1.3 to 2.1 s. Its stand-ins made up their messages, so they missed a bug that sent
every stream through the gateway. Real scripts need 5 s of CPU each, so one machine cannot load a gateway with them.

It now records the messages of real runs, and plays them through a runner's real uplink and sender.

## What each change gains
Each row adds one change to the row above. Each is one run of 50 live scripts, about 1,050 an hour, with 1,000 links and 24 gateways' rows, on four cores of a machine whose load
was 30 to 50. **Differences under 15% in CPU are noise**, as the first two rows show. The counts are steadier. Figures are for a script, and include what a gateway and a primary take
with no runs: about 0.34 and 0.16 s at this rate.

| | Gateway, s | Primary, s | Transactions | Log, KB | Parts | Requests that runners send | Waits for the trail |
|---|---|---|---|---|---|---|---|
| `9f26cc19` | 2.21 | 0.72 | 379 | 1,068 | 567 | 70 | 59 |
| The same recording, with the other changes since | 2.49 | 0.75 | 360 | 1,064 | 568 | 70 | 59 |
| [The runtime's entries are no acts](safe-places.md), and [one commit](one-commit-for-an-answer.md) | 2.17 | 0.64 | 352 | 883 | 401 | 88 | 18 |
| Safe lines from earlier runs | 1.93 | 0.60 | 303 | 828 | 350 | 107 | 18 |
| [Repeated events are not parsed](repeated-events.md) | 1.61 | 0.67 | 331 | 834 | 351 | 107 | 18 |
| Guesses' results gather | 1.45 | 0.51 | 257 | 819 | 348 | 107 | 18 |
| So do the middles of streams | 1.47 | 0.46 | 217 | 825 | 356 | 108 | 18 |
| The same, `--printed` | 1.97 | 0.76 | 362 | 1,083 | 595 | 68 | 18 |
| The same, `--cancellable` | 1.55 | 0.50 | 272 | 897 | 428 | 43 | 18 |

The two changes in the third row were not timed apart, since both alter the recording. The last change gains transactions, and no CPU that could be measured at the gateway.
An earlier series, whose runs began at random points, gave 2.18 s for the first row, 2.16, 1.85 and 1.58 s for the next three, and 1.31 s for the sixth.

The aim is 0.2 s, 0.08 s, 50 transactions and 300 KB, so this is far from it.

## Where the rest goes
In a profile of the sixth row, 29% is inside the event loop, TLS and the kernel. The store's driver has 11%, answers' parts 11%, writes to links 7%, and the watch over 1,000 runners 3%.
Parsing events has 4%. Handling `Trail` and `Output` has about 1%, though they are 500 of a script's messages, so joining them was not built.

What is left grows with messages and commits, and 350 parts make most of those. The next step is to save a gathered stream once.

## Wrong turns, and limits
- A place names its server's port. The first replay moved the requests to a new simulator and not the places, so runners sent a third of what they should.
- Runs that began at random points made a window of 35 s a poor sample. They are now spread evenly over the recording.
- One process plays all runners, at 1.5 s a script, so it cannot fill a gateway. A full one shares more commits and wake-ups, and costs less for each script.
- Runs that begin in their middles have made no side effect yet, so runners send more of their lookups than in life. For `9f26cc19`, real scripts had 405 parts, and runners sent 42 requests.
