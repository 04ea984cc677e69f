# Timers and waits for a slot

A stall holds every timer and starts it again. That rule cannot serve a full quota, which is no fault and may last for a whole run.
`script/boundary/slot_waits.py` has the rule that was built. The first four rows were ruled out by reasoning.

| Option | Fault |
|---|---|
| Hold all timers while any call waits | A stuck call with the only slot is never timed out, so the script hangs. Heartbeats stop too. |
| Hold only the timer of the strand that makes the call | It misses `future.result(timeout)`, and `wait_for` on Python 3.11. |
| Park if a timer goes off during a wait | Every progress loop parks. |
| Park after any clock reading during a wait | So does every script that polls or logs the time under a full quota. |
| Stop a timer while any call of its offspring waits | Built, and replaced. Workers that loop until a timer stops them always have a call waiting, so they would never end. |
| Give it the longest sum of waits along calls that follow one another | Chosen. No cause can have been delayed by more, and each call in the chain uses up some of the timer. |

A timer goes off regardless once a call that it covers has been at its server for its whole length. For a future or a thread, only that one's calls
decide, if it has any. For a queue or an event nothing says which call is meant, so a long call can still let a timer go off for one that waits.

Counting all offspring for every timer let a grader pass a solution that was too slow. So where the stack shows what the setter waits for,
only that counts. It also stopped heartbeats. A bound on the hold would bring the false timeouts back, so a loop's shape tells a period from a deadline.

An event, a queue or a lock does not say who will end the wait. `wakers.py` walks the variables of the threads and tasks that a call may have made late,
and holds the wait only if they can get at it. No rule can be exact: in `post() or done.set()`, only the answer that has not come tells whether the job will set the event.

## Deadlines by the clock

These cannot be held. The first three rows were ruled out by reasoning.

| Option | Fault |
|---|---|
| Take the lost time off a reading | A script would believe in a lease or a token that has run out. |
| Return a subclass of `float` that notices comparisons | Serialisers that go by the exact type refuse it. |
| Park before the next side effect | Output and files would show the missed deadline first. |
| Work each comparison out from the source, with and without the lost time | Chosen: `comparisons.py` and `deadlines.py`. |

The first version parked 7 of 13 scripts that read the clock under a full quota and missed no deadline. They logged slow calls, formatted a duration, computed
a rate, kept a cache or took a distant limit from a function. With rules for those, none of the same 13 parks.
A model that tested it then parked four more, with a latency kept in a record or a limit that could not be worked out. Such a limit is now taken as not reached, and
a reading is followed only through arithmetic. It also had a loop over items taken for a heartbeat, and a spinner's sleep taken for a canceller's. Both are mended.

`sleep(2); print(job.done())` has no comparison to find, but it can be [held](bugs/sleep-counts-slot-waits.md): as a deadline or as a progress line, it then prints what Python would.
It cannot be held behind a call of the script's own that stays at its server, since that call may end only after the look.

No one rule for clocks and sleeps can replace these cases. In `until = now() + 60; ask(); if now() > until: act()`, let `ask` wait two minutes for a slot. If `act` gives up, only a clock without
that wait gives Python's result. If `act` renews a token, only the true clock does, since the server's has run on. The two scripts are the same up to the reading. A park is safe for both, and is the first version above.
A loop of `sleep(1); act()` is the same pair, with a count of tries or a lease.

A deadline that is renewed after it passes looks like a throttle. For such deadlines, `overdue.py` parks a second try after a wait for
a slot if it equals the first, since a main thread that calls a model beside a pool has the same shape as a retry with other arguments.
