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

**Still open.** Alarms, threads' timed waits and uvloop's timers run on through our stalls.
