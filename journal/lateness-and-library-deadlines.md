# Timers that the runtime's own work used up

## The runtime's lateness

Timers left out a call's wait at its gateway, but not its way there or back. With a busy disk, a sidecar gave no answer for 8 s, and 67 of 300 healthy calls timed out
at only 100 in flight. So to make calls cheaper was not enough.

When a timer runs out, the gateway now also says when each call was needed and wholly answered. The script knows when it made the request, and when it had the first
part. The two differences count as waits of that call, so the existing rule for chains applies unchanged, and a call that is stuck at its server still sets the timer off.
Nothing is sent or asked while no timer runs out. With it, 6,000 calls at 2,000 in flight were all right under limits of 5 s, in a run nine times as slow as Python's.

| Option | Why not |
|---|---|
| Hold every timer while any answer is undelivered | It forgets the earlier calls under the same timer, and never ends in a busy script. |
| Count lateness for every part of a stream | A script that reads slowly would never time out. Only its waits count: see the last section. |
| Park for lateness at the script's own deadlines by the clock | On a loaded cluster most saves take over 50 ms, so any loop that runs for a set time would park. Such deadlines still count it. |

## A library's deadline by the clock

Twelve jobs share two slots, and each fails once or twice. Under Python all twelve finish.

| Library | Finished before | After |
|---|---|---|
| tenacity, async | 6 | 12 |
| stamina | 7 | 12 |
| google.api_core, and its async twin | 8 and 6 | 12 |
| backoff | 4 | 12 |
| urllib3's `Timeout(total=)` | 12 | 12 |

A park would have been simpler, but on a shared cluster the quota is always full. A held clock for whole libraries was rejected: their readings are compared across threads,
and with the script's, and go into signatures. So only one kind of reading changes: a later one in a library's function that sleeps, or in the helper to which that
gives its deadline, and only if the source shows that it is compared and that the other side is not renewed. It is made earlier by the time lost since that call's first reading.

tenacity keeps its readings in an object, and reads the clock after every success too. To change those would cost a question to the gateway for each call. So its
`seconds_since_start`, which only a failed try comes to, is shortened instead. The time lost is recorded, so that a replay gives up where the run did.

backoff failed at first, since it calls `timedelta.total_seconds` on the class, which the reader of comparisons did not follow.

## A script that times its calls

The agent tells the script of each call that had a head start of 0.25 s. If two readings of one clock enclose just that call, in code that subtracts, the user is told once.
To tell at any two readings would have reached every script that prints its total time, which is true.

## A resume's memory

A local trail was read whole, so 240 MB of answers that the script had fetched itself could not be resumed under a limit of 200 MB. It is now read one write at a time,
and an answer over 2 KB stays in the file until its step is replayed. The same run now resumes under that limit.

## What a model that had not written it found

It ran scripts with 30 to 100 calls in flight, on asyncio, uvloop, trio, gevent and thread pools, through kills, Ctrl-C and forks. Some calls were stuck at their server or
in mid-answer, and their timeouts all came. It also tried a cluster that lost its runners, runs stored by 0.5.0, damaged trails, retries, and Python 3.12 and 3.13. It met no lost wake-up.

| Find | Mend |
|---|---|
| On an overloaded machine, 46 of 180 calls timed out where Python had 14. A quarter of the answers had 70 KB, and lateness counted only for an answer's first part. | The script's waits for later parts count too, once the gateway has the whole answer. Its work between them does not. Nor do waits for an answer that is too large to save, which is still at its server. Then 14 timed out, in a later run. |
| A local resume forgot the time that a retry loop had lost before the crash, so the loop gave up early. | The last figure that is replayed is carried on. |
| A record of 0.5.0 has no lost time. A replay worked it out afresh, and so could go on where the run had given up. | While recorded steps are still to come, a missing figure is zero. |
| A park in the middle of `import sqlite3` raised an error in the tracer's handler, and hung. | The half-imported module is passed over. |

The second and third were found by reading, and then reproduced in tests.

One run in which a task blocked its loop in every round, for a minute, got its answer and its timeout only at the end. 0.5.0 does the same.
