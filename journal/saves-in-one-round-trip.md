# A statement and its checks in one round trip

On many machines a script cost the store 510 transactions and 0.8 MB of log, where the aim is 50 and 0.3 MB, and 0.08 s of the primary.
Each statement was followed by a check that no settings had been loaded, since that can end a wait for replicas in silence. So a save took two round trips.
Most other writes took three, and waited for a replica twice.

**This work shortens the waits, and does not reach that aim.** The cost follows the number of awaited writes, and most of those are the middle parts of streams.

## What was built

- `store/link.py` sends the statement, any barrier and the check together, each as its own transaction. The server looks for new settings before each message, so the check
  still comes after the commit. A test ends a wait by a reload, and the save is not believed.
- A statement that a barrier follows no longer waits for a replica itself.
- A draft that nobody waits for, such as a guess's result, leaves with the 0.1 s tick of held rows, or at once when the script asks. Awaited writes keep their 5 ms.
- Reads of whole records share a statement and its barrier when they would have to wait.

## Each change by itself

All figures are from single runs on four cores of a busy machine, over loopback with TLS and three replicas. Differences under a tenth are within the noise.
Each change was applied to 9f26cc19, so gateways still sent every stream. The load replays 45 real scripts at one gateway, at about 980 an hour.

| For one script | Saves | Primary, s | Log, KB | Gateway, s | From an answer to its receipt, median ms |
|---|---|---|---|---|---|
| 9f26cc19 | 387 | 0.86 | 1,149 | 2.27 | 13.4 |
| One round trip | 391 | 0.83 | 1,143 | 2.12 | 12.7 |
| And [the rules on locks](lock-queues.md), and guesses gather | 363 | 0.77 | 1,128 | 2.11 | 17.5, with the guesses' own |
| And the middle parts of awaited streams gather too (not shipped) | 179 | 0.55 | 1,083 | 2.08 | 15.9 |

With streams that come in bulk, at 2,100 an hour, the first three made 141, 149 and 111 saves, with 0.33, 0.30 and 0.28 s of the primary. The rules on locks, with no
gathering, made 140, with 0.31 s. The log includes about 120 KB that the load writes for its stand-in gateways.

| One save of two rows, 1,500 times | Wall, ms | Gateway's CPU, ms | Primary's CPU, ms |
|---|---|---|---|
| 9f26cc19 | 6.0 | 0.87 | 1.35 |
| One round trip | 4.7 | 0.73 | 1.43 |
| And the rules on locks | 4.3 | 0.66 | 1.43 |

| 50 records of 150 KB read at once, while each turn of the event loop takes 30 ms | Seconds |
|---|---|
| 9f26cc19, where libpq read a little in each turn | 22.2 |
| One round trip, which reads all that has come | 4.7 |
| And shared statements | 0.8 |

## What stands in the way

A save costs the primary about 1.4 ms, even with only two rows. Only 0.63 ms is in the function: 0.15 for the rows, 0.09 for their count and 0.08 for the lock.
So 0.08 s allows under 60 saves. Spaced by 5 ms, a full gateway makes 200 a second, which at 6,700 scripts an hour is 108 for each.
The log follows the rows, of which streams' parts are two thirds. Both aims need a stream to be saved once, or in far fewer parts.

| Option | Outcome |
|---|---|
| Let middle parts gather for 0.1 s | It halves the saves, as above. But a script waits for them: printed words come later, and so does the next call of one that stops reading early. |
| psycopg's own pipeline | Not built. It sends the statement before the end of its transaction, so a busy gateway would hold locks in between. |
| Check inside a procedure, after its `COMMIT` | Not built. A session loads settings only between messages, so the check would see nothing. |
| One barrier for several connections | Not built. It proves nothing for a connection to an earlier life of the server. |
| Fewer idle statements | Not built. Most are the leader's alone. Each other gateway makes about 15 a second, or by calculation 8 for a script at the target. |
| Cheaper reports of usage | They lost their shared lock, and their loop over unnamed lines. Their log fell only from 50 to 48 KB a script. |
| No barrier's message in a save that has locked a row, and a plain update of the count | Not built. By the log's records, about 5% of it. |
