# A stream is saved once

## The problem
A script's streams came in 350 parts, each a row, and most of them a commit that the script waited for. A resume throws the start of a stream away unless the script had acted on it.

## The options
| Option | Verdict |
|---|---|
| Hold a stream back until it is whole | A script that stops reading early would wait for the end, which breaks promise 5. |
| Let middle parts share commits, within 2% of the script's time | It had cut transactions from 257 to 217, and no rows. Now deleted. |
| **Give parts unsaved, and write them just before the first act that follows** | Chosen. No record has a consequence without its cause, and no word waits for the store. |

It applies to a model's answer on a cluster. A local script's acts do not wait for the recorder, a feed cannot be asked again, and a stored answer's id must not be seen and lost.
Parts share a row that bears the number of the last, so two gateways may group one answer differently.

## What each change gains
These are single runs of `benchmarks/gateway_cpu.py` at about 1,050 scripts an hour, with 1,000 links, on four cores of a machine whose load was about 60. CPU times vary by 15%.
What a node takes with no runs is in brackets, and is part of each figure. The first row is [the earlier measurement](gateway-replay.md), whose store figures include
the rows that stand for other gateways, about 120 KB of its log.

| For one script | Gateway, s | Relay, s | Primary, s | Runners, s | Transactions | Log, KB |
|---|---|---|---|---|---|---|
| Sessions at gateways | 1.47 (0.34) | | 0.46 (0.16) | 1.5 | 217 | 825 |
| And a stream is saved once | 1.68 (0.41) | | 0.45 (0.20) | 1.8 | 165 (32) | 535 |
| And sessions at runners, two runs | 0.97 to 1.02 (0.42) | 0.28 to 0.30 | 0.48 to 0.50 (0.19) | 2.3 to 2.5 (0.33) | 166 to 170 (30) | 541 to 566 |

So saving once gained transactions and log, and no CPU that could be measured. Moving the sessions halved what a script adds to a gateway, from 1.27 s to 0.57 s, of which relays
now take 0.28 s. A needed call outlasted its server by 52 ms, and by 500 to 620 ms at p99, in a player that took 0.7 of a shared core.
Sending a result in one frame with the end of its try then cut the gateway's reads by 13%.

With 25 live runs and 60 links, a script cost the relay 0.24 s, or 0.97 s with `--printed` and 0.89 s with `--cancellable`. What it added to the gateway stayed at 0.55 to 0.67 s.
`--printed` sends the streams through the relay, and adds no output. The machine's load was then 100 and the last two ran at once, so their calls' added times, of 0.8 to 1.1 s at the median, show little.

**The aims of 0.2 s, 0.08 s, 50 transactions, 300 KB and 30 ms are not shown.** One player cannot fill a gateway, and a full one shares more wake-ups and commits.

## Where the rest goes
The gateway's profile is flat: 33% in the event loop, TLS and the kernel, 11% in the store's driver, 9% in handling messages and 6% in writing them.
A script sends it about 900 messages, of which 260 are batches of rows, and 200 of those are not awaited. Its rows hold 255 KB, so 300 KB of log needs smaller rows, and not only fewer.

| Idea | Outcome |
|---|---|
| Deflate rows from 256 bytes on, not 1 KB | Done. The trail of a script shrinks from 69 KB to 63. |
| Deflate at level 6 | It gains 1% of the trail, and 5% of a made-up stream at over twice the CPU. |
| Let unawaited rows ride on any write | Not built. By calculation it saves at most ten commits a second, and a full gateway would join fewer batches. |
| Hold unawaited rows for longer at the runner | Not built. It is the largest term left, but more is then lost with a runner. |
| Space a busy gateway's commits by 10 ms | Not built. By calculation that gives 54 for a script at 6,700 an hour, and adds 2.5 ms to each wait. |

## Tried by a model that had not written it
Scripts on the OpenAI SDK used a stream's start in 21 ways, such as printing, files, SQLite, commands, side effects, calls, `break` and `raise`. A mock gave another answer each time.
In mid-stream, the runner, relay or gateway was killed, or several, or the run was cancelled: nine cases in all, with threads and asyncio among them. No run that finished had mixed two answers or repeated an act.

| Find | Fate |
|---|---|
| After a runner's death, a stream that went into a shared file opened with `"w"` was asked again, and the run parked. A gateway used to finish it. | With such a file open, a resume first asks the relay for the rest. |
| So was a stream whose words an asyncio task passed to a blocking call, since that call's step names no task. | The task that wakes from such a call has acted on its stream. |
| One script of about 300 ended with 1, as the cover of the cluster's folder was too busy to be made read-only. | The cover's files are now made without being opened, which leaves no known writer. It could not be reproduced, so the cause is not proved. |
| A stream that is only gathered is paid for twice if its runner dies, though a relay has it. | Left. It is the price of not saving its start. |
| A line that has gathered an OpenAI stream, and then prints or acts on one, parks if its runner dies. Gateways used to send that SDK's streams. | Left, and among the known issues. |
