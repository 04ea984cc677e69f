# How a session saves

The script may see a result only once it is saved, and a call may add at most 1 ms.

## One ordered queue, with rows that are written once

Everything is a row `(run, kind, key, number)`, inserted if absent. So a write whose fate is unknown is simply made again,
and a store needs one table. A run's rows keep to one queue with one write in flight, which is all the ordering there is:
trail before intent, intent before send. Whatever comes during a write joins the next. A busy gateway also
[spaces its writes](scale.md#fewer-transactions).
Guesses are saved as they end, so claiming one costs no write. Requests are never stored, so a chat history costs its answers only.

## SQLite: on the event loop, or in a thread

One session, a stand-in server that answers at once with 4 KB, 2,000 calls (300 for side effects). One run on a 32-core
machine at load average 38. CPU for each call, and the median wait of the script:

| | No store | On the event loop | In a thread |
|---|---|---|---|
| Needed call | 209 us, 176 us | 311 us, 250 us | 650 us, 518 us |
| Guess, in plans of 100 | 107 us, 8 us | 177 us, 13 us | 244 us, 14 us |
| Side effect | 254 us, 194 us | 1,699 us, 2,090 us | 2,488 us, 3,782 us |

The thread doubles the wait, so commits are made on the loop. That is safe because each run has its own file, and no other
run's lock can block it; expiry is then deleting a folder. Only a commit with an intent is synced to disk, and that is
what a side effect pays for: without it, a power cut could send one twice.

zlib at level 1 took a 4,050-byte answer to 1,938 bytes in 59 us. Rows under 1 KB or over 1 MB are left as they are.

## A stream cut by a crash

Its start is saved and may have been read, and its rest cannot be had.

- Ending it there is wrong: the SDKs raise nothing, and the script goes on with half an answer.
- Ending it with a dropped connection turns our crash into the script's error.
- Asking again is right only if nothing outside has seen the start.

So a stream's first part carries the count of intents and of bytes printed by then. If neither has moved, it is forgotten
and asked again. Otherwise the run parks. If only the runner died, the gateway hands the live stream to the next attempt.

## What the tests found

Seeded schedules of crashes, stalls and failures on a virtual clock found a saved result sent twice when a resumed run first
guessed it and then needed it. No test written by example had both steps. A profile of a loaded gateway found each batch
kept alive by a reference cycle, with collections of 150 ms.

## A vacuum after a checkpoint

At 40,000 scripts an hour on separate machines, every gateway's saves stalled for 2 s, at the start of a checkpoint. That was 0.7% of
the saves: a little more, and the p99 would have been a second rather than 23 ms. We guessed at the disk, but it was idle. The log showed 90 MB of
whole pages, written in half a second by a vacuum. With checksums, the first change to a page after a checkpoint logs all of it, and vacuum marks every
new page. Its pacing charges 20 for dirtying a page, but 1 for a page that is dirty already. Commits then queue behind those pages on the way to the standbys.
Both timers start with the server, so the vacuum tends to come just after the checkpoint.

| Option | |
|---|---|
| **`vacuum_cost_page_hit = 20`** | Chosen. Vacuum over dirty pages fell from 350 MB a second to under 25 on one machine. By our estimate, 160,000 scripts an hour need 12 MB a second. |
| Compress the log | Pages of results shrink only to 70% with lz4, and 81% with pglz. |
| No vacuum for inserts | Not run. It puts the same pages off until runs expire, where no short benchmark would see them. |
| No checksums | They are what catches a flipped bit, and `pg_rewind` needs the same pages. |

In the next load, a vacuum of the records ended 35 s after a checkpoint began, and the slowest of the 188,880 saves in those three minutes took 233 ms. That is one
load each way, and the second vacuum did not come at the very start of its checkpoint.
