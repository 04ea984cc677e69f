# Carrying the load

The figures that stand are in [docs/load.md](../docs/load.md). This is how they were reached. Tag `baseline` was never run
on real machines. The first load there was on `740ee07`, which has everything of `baseline` that is changed below.

## What we could get

The plan was 300 runner machines. Two requests for machines were refused, and in two more, some never started. So the 300
runners share 38 machines of 8 cores. That pools local work better than 300 small machines would, so it may flatter scripts
that compute. Counting first had already ruled out 300 machines of one core: the mix has about 12 s of local work a script,
or 137 cores at this rate, before any shadow.

`crunch` took 1.57 s for each stated second there, hence `--work 0.64`. With `--work 1` the speedup would be lower.

## Start cheaply: the same calls a second, a quarter of the time

At scale 0.25 with a quarter of the slots, gateways and the store see the same calls a second as at scale 1, and a run takes
five minutes instead of fifteen. Every variant was run that way, on 86 cores.

| Step | Submit to first call: median, p99 | Where |
|---|---|---|
| `740ee07` | 0.36 s, 2.3 s | Machines, scale 0.25 |
| The workloads' tools import httpx at top level | 0.13 s, 0.55 s | The same, with a fuller quota |
| The same change alone | 0.305 s to 0.102 s in the median | One machine, 12 runs |

We guessed that new runs were waiting for seats. A profile showed 0.3 s of `import httpx` in every script. Our copy of the
workloads' tools had moved that import into an `else`, to speed up the checker's replay, and only unconditional imports are
warm. The original has it at the top, so it went back. The replay now pays instead, and that saturated the generators'
machines at four times the load. Preloading conditional imports was the other fix. We left it: a script could then see a
library that it never imported. Users with such an import still pay the 0.3 s.

## The meter was wrong

`bench` said that a runner machine used 0.3 to 1 core while the kernel said 2.9. The warm interpreter ignored `SIGCHLD`, so the
kernel threw away the CPU time of every script that ended. It now waits for them. Afterwards the meter said 165 cores, and the
kernels 171. Runner CPU from before `0cf7a7c` is too low.

## What saturates

| Load | The busiest part |
|---|---|
| 1,100 calls a second, six gateways of 1 core | The gateways' machines, at 75%, of which the gateway was 43 points and the rest mostly tunnels. Saves: p99 106 to 140 ms. |
| The same, gateways of 2 cores | Nothing. Saves: median 10 ms, p99 83 ms. |
| 7,000 to 8,300 results a second, 16 gateways | The primary. Of 3,068 samples of the 32 writing sessions, 829 waited for a standby, 536 for the log's lock and 199 to extend a table; 143 were computing. The generator was up to 41 s late. |

A gateway costs 2.5 ms a call at 200 calls a second, but one carried 810 a second: writes and sends batch by themselves as
the load rises. So we did not add a delay to batch them, which would have cost the chains time.

We expected the slow saves to be a gateway's collections. But of 147 half-seconds with a save over 50 ms, 65 had one at several
gateways, and 17 at all six, in a sample of a quarter of the runs. The primary's machine also lost 0.18 of a core to its host. We
did not find the cause, and the target of 50 ms is missed.

Next to try for 10,000 a second: a store of 8 cores, two generators, and fewer rows. A call saved 4.5 to 5 rows, and the
checker's trace on stderr is among them.

## Does the failover show in the worst 1%?

No, so the leaderless store was not built. The design feared a stall of 20 s. With the primary's machine dying silently at
peak, calls were flowing again in the next sample of the metrics, 5 s later, and the runs that were live lost a median of
0.1 s and at most 11 s. The p99 wait was 109.4 s with all three failures and 109.8 s without, at a scale where a stall weighs four times as much.
The estimated worst 1% of the speedup fell from 0.94x to 0.92x under all three together.

A gateway's death costs more than the primary's. Its sixth of the quota is locked for a minute, which leaves little for
guesses, and one later run lost 43 s. It also parked one run.

## A fuller quota

We expected the median to fall to about 3x at 93%, because empty seats keep some 5% of the slots idle: about 1,020 of 1,075
were in use while over 1,000 guesses waited. It was 4.8x. Certain calls go first, and the oldest run's first among those, so
the doubtful guesses take the loss: extra model time fell from 6% to 2%, and `screening` from 8.1x to 4.8x. The waiting guesses
were still growing when the run ended, so a longer run, or 95%, may well give less.

## A gateway's memory

In the 30-minute soak, two gateways grew by 25 MB, or 17 KB a run. A census showed no growth in live objects, but ended
sessions in cycles. With the thresholds (2000, 5, 1000), we estimate one full collection in 16,000 runs. With 50 for the last,
memory levelled off after about 1,400 runs, and the saves' p99 was 21 ms on one machine. Breaking the cycles would be cleaner,
but there are several, and the next one added would bring the growth back.

## Restart storms

On 8 cores, 2,000 scripts that restart at once starve their runners' heartbeats. On 272 cores, 1,827 restarted with no storm.
[restart-storms.md](restart-storms.md) has what was done about it.

## Clocks

The virtual machines' clocks were up to 0.19 s apart after 45 minutes. The checker
allows 0.1 s, and failed 27 runs on the three worst simulator machines, for their times alone. We measured the offsets, and
did not widen the limit.
