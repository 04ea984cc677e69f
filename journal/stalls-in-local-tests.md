# Stalls in the tests of local runs

**Problem.** CI refused a hand-in for two such tests, on a host that withholds CPU and whose disk stalls. [Earlier pauses](tests-and-real-time.md#pausing-processes) were short, few, and of one process at a time.

## The two that CI met

| Test | Cause | Change |
|---|---|---|
| A repeating timer's run parked on replay | The product's. Linux gives such a timer no time left from each tick until the signal is delivered: 189 readings in 1,500 ticks of a tight loop. The runtime took that for a timer that had run out. | A timer with an interval is set. A test with a blocked signal gives the same park without this. CI's own schedule was not reproduced. |
| A driver's temporary home could not be removed | The sidecar closes the record and writes what it has learnt after the script has ended, and the script's process is the command. | Whatever reads or removes a state folder waits for its sidecars: `bench/scratch.py`, and `Scripts.state` for all tests. |

The command could wait for its sidecar instead. That would add an `fsync`, and for a short script the sidecar's imports, to [every run](script-overhead.md). It would not cover a script that is killed. So it was not built.

## The search

Each worker of pytest had its processes stopped on a schedule of its own, half of the time all at once. Up to 60 workers shared five cores. The tests that ask for a cluster's fixture were left out.

| Tests | Count | Disturbance | Faults found |
|---|---|---|---|
| With a timer or a short timeout | 242 | About 10 pauses each, of 0.06 to 4 s | 1 |
| The others, up to three cases of each | 2,305 | The same | 2 |
| Nearly all | 4,591 | A pause of 20 to 500 ms after every 40 ms | 3 |
| With a timer or a short timeout | 502 | A pause of 2 to 6 s after every 0.6 s | 1, unmended |
| With a timer or a sleep | 594 | 15% of calls of `fsync` take 2 to 5 s | 1 |
| Those that count calls and run as shipped | 106 | `--false-waits`, which now covers the shadow and a late sidecar | 2 |

About 25 more ran out of their 60 to 300 s, in runs where a worker got 1% of a core. They were not looked into. Most were reproductions that start a cluster, so the search says little of those.
The tracer rightly gives no proof of a command that was stopped. One unbuffered print to a terminal differed, probably as a stop cut its write short, and passed 20 times with no stops.

## Faults of the product

| Fault | Now |
|---|---|
| Replay gave up on a thread after 1.5 to 10 s by the clock, even if the whole process had stood still. It then took another order and parked. Ctrl-Z would do that too. | Eight such waits go by `process/patience.py`. A gap between two looks counts for at most 0.25 s, and in seven of them a thread that waits for its disk starts the time again. Waits for a script to cancel a task or read a pipe keep the real clock. |
| An async tool that was connecting seemed idle while its record waited for the disk. After 2 s it lost its slot and sent with none: two calls under a quota of one. | It is at work before it writes the record. |

Counting a thread that waits for a core as held up was not taken: one that spins looks the same.

## Faults of tests

| Test | Cause |
|---|---|
| Clients against a server that misbehaves | Two servers' requests were joined end to end, so a run that parked midway was no prefix of the whole. They now share one list. |
| Three that wait for a lookup to go early, with the real thread's detectors on | The shadow's own detector took a stall of 40 ms for a wait, which for one of them is only by reading. It is off for them. |
| What `fixed_models` would have spared in a chain | The chain's first call needed no answer, so its second could rightly be known early. |
| Two of `explain` | A stall of 1 s adds a finding. One was found by reading. |
| A shared client with a timeout of 1 s | Plain Python timed out. Its timeout and latency are both four times as long, so a stall of 3.4 s still fails it. |
| A strict `xfail` with a timeout of 1 s | By reading: a real timeout would have passed it. |

One test of uploads failed once, under a pause of over 2 s in a window of a few milliseconds. It is unchanged.

## What a review of these fixes found

A model that had not written them found three faults. Each has a test that fails without its fix.

| Fault | Now |
|---|---|
| A thread that never left the state of waiting for a disk, as in a `vfork` or on a dead mount, would hold a diverged replay for good. | It holds it for 600 s at most. |
| A reader that other threads had overtaken set the patience's clock back. A wait at a queue could then ask for a negative sleep, which raises. | It is read and written with no call between, and only forwards. |
| A standstill of 2 s between an async tool's grant and its connection took its slot: two calls under a quota of one. | The line for slots goes by the same clock. |
