# Timeouts and deadlines while the cluster stalls

## A request's timeout

A fault campaign saw a request with `timeout=0.5` get an answer after 2.5 s, in 5 of 384 runs. A gateway took silence from the store
for its own absence, and held every timeout. But the store is not on a request's way. Runners' beats now show too that a gateway is in
touch. They come twice a second, which is too slow for such a timeout, so a gateway whose timeout is due asks two runners for one.

## A deadline by the clock

The earlier guard parked a request that equalled one with no answer. It missed a retry with other arguments, one after the first answer,
and a command. A guard on what the script could know covers those. These were weighed, by reasoning:

| Park after | Fault |
|---|---|
| Any clock reading during a stalled side effect | A pool whose workers time their calls parks, and so does any SDK that logs. |
| The script's own readings, checked when the next side effect comes | The gateway knows only when a stall ended, so a reading before the stall counts too. |
| Clock readings and timers alone | A loop that counts its sleeps reads no clock. |
| Nothing; stop the clock | Requests carry the time to their servers. |

`script/boundary/overdue.py` asks the gateway at the moment of the reading, and does not wait. Only a strand that supervises the side
effect counts for the whole run, and only after half a second with no answer. To move on to another side effect, or to hang up, counts
like a reading, which covers timers of any kind without naming them.

A request that equals one with no answer is no retry if that one has had an equal beside it, as in a pool. To compare only those that
are waiting for the cluster missed two workers that began at the same moment, and parked their pool. So a request also looks, when it
turns to its answer, for equal ones that have begun since it did.

A request parks at its own step and not on the doubt, because `settle --done` can then leave the retry out.

A script that polls the clock through a stall parks even if its deadline was far off. One that has no further side effect ends with
what it printed, as a paused process would.

## Time that was lost before the request

A model that tested moves had a script read the clock, make a request at which it moved, and then pay on a thread with a deadline of 3 s.
The server got the payment twice. No side effect was waiting during the move, so the guard above saw nothing.

The options were weighed by reasoning. To park at any supervised reading after a move would stop every pool with a progress line.
To take the lost time off the clocks would send wrong times to servers. So `script/boundary/second_tries.py` looks for the shape of a retry,
and only then is it asked whether a restart, a transfer or a stall has come since the script's first reading. That script now parks with
one payment sent, and three controls that poll, use a pool or keep a heartbeat moved without a park (one run each).

A true retry long after a move parks too, since nothing says from which reading a deadline was computed. A command is not compared, nor
is a pool's job with other arguments, which looks like paced work. A first test on a cluster did not park: its retry's wrapper reads
the clock again after the first try's answer, and only the last look counted. Now a look before the answer counts until that strand's next request.
A model that tested this moved five scripts with no deadline, and two parked: a pool of equal posts, and a main thread that posted beside a job.
The second parked in each of its three rounds. Both have the shape of a retry, so the parks stay.

## Two other entries

No fix was built for either. A doubt for each append whose sum is not saved would park scripts that only append to their own files.
Once the gateways' disks are lost with the store's, nothing says which rows had begun, so every row that is left would have to park.
A test that only removed the gateway's folder before a restore ran no row twice, so that entry still has none.

## A timeout around a command or a computation

A stall holds these too, if any call is in flight. To hold only the timers of jobs that have a call of their own was weighed, and not built. A job may wait for another thread's answer by
a plain variable, and a command by a pipe or a file, and neither shows. Such a job would time out only because of the stall, and its retry could repeat a side effect.
