# Our faults are not the script's

A pause of the gateway, or an outage of the store, used to reach the script as a timeout or a passed limit.

**Timeouts.** One more look at the socket is enough after a pause, but not after a partition: the answer comes only when the server's
TCP sends it again, which takes about as long as the outage did. A gateway cannot tell a partition from an outage of the store, and
results wait for the store anyway. So a gap in its beats extends the wait by the gap and then by the whole timeout. A connection may
also have been reset meanwhile. If the gateway was deposed, no failure of a side effect is believed, and the run parks.

**Time limits.** Stopping the clock for each kind of wait had already missed two. Now it runs only for 0.5 s after each `Serving`
message, which also covers a paused runner.

**The script's own timers.** aiohttp's `total` and `asyncio.wait_for` ran on through a failover. Stopping the loop's clock needs word
of a stall before it is over, which a paused gateway cannot give. So the timer asks as it runs out, and no answer means a wait.

**Threads and alarms.** Nearly every timed wait of a thread is one on a `Condition`, so that is where the question is asked, with
`join` and the script's locks. Polling by further calls of `wait` could lose a notice between two of them, so the extension has a waiter
of its own. The first version let the script go on while the question was out, and that lost alarms with no fault: a script cleared its
timer before the answer came. Now the timer's thread waits, and the gateway says either yes or how much longer.
The question used to be asked only with a side effect's request out. That missed a tool that had made its side effect and was reading.
uvloop was listed as open, but a test showed that it already waited.

**Timers that cannot be held.** A deadline that the script computes from the clock, a `threading.Timer`, and trio's and gevent's timers
still run out. Their retry is caught instead, in `script/boundary/retries.py`.

| Option | Outcome |
|---|---|
| Take our stalls out of the clocks | They would lie to servers, and a token or lease would seem to last longer than it does. |
| Block a clock reading until the stall is over | The next reading is still past the deadline, before a request that the stall kept back has been answered. |
| Park any equal request after a stall | It would park every script that sends a heartbeat or polls by POST. |
| Park it only while the first has no answer, or was given up | Kept. It misses a retry with a new id, and parks equal requests that are meant to overlap. |

The first version skipped the question if the script's waits had all been short, as they are on a thread while a snapshot is wanted.
It missed 3 retries of 8. It also parked a pool of equal requests after any stall, as each worker began its next beside the others'.
Now a request that has been in flight beside an equal one counts only once the script gives up on it.
