# Late writes

A gateway that was paused or cut off goes on with what it was doing: a write, or a request that its client has long given up on.
The rule is that each names what it is meant for, and the store checks that under the run's lock.

| What | Names |
|---|---|
| A run's own rows | Its epoch. Epochs go on under a reused id, so `base` tells two incarnations apart |
| An outcome from a node that no longer owns the run | The epoch at which it knew the call. The latest intent must be no later, and not taken back |
| `submit`, `follow` | The base |
| `cancel`, `delete`, `resume`, `settle` | The turn: the ticket of the request that last opened the run |
| `cancel --all`, `prune` | The store's time when the client asked |

## Options that were not taken

- **A deadline from the request's arrival.** A paused gateway reads the request only when it wakes.
- **Asking whether the client is still connected.** Across a partition its hang-up has not arrived.
- **An incarnation field in every message.** Rising epochs give the same with no change to how runners revoke and adopt, and
  0.2.0 nodes can stay in the cluster during the upgrade. Until they are gone, their own writes and requests are not checked.

A submit first assumes base 0, so an id that was never used costs no extra request.

## A script that is frozen just after its check

A script checks its lease and then writes to a shared file. If it is frozen between the two, it writes on waking. A file system checks no epoch.

| Option | Outcome |
|---|---|
| The next attempt kills the stopped script | Taken. It is exact where both are on one machine, which is the only way to share a local disk |
| A kernel timer that kills the script when its lease ends | It would also kill one whose write is only slow. On a network file system the data is in the frozen machine's cache by then, and goes out on waking |
| Wait until the old script is known to have ended, and park otherwise | Sound, but a lost machine looks like a frozen one. The record can place a write only to within a commit, about a thousand times the window, so a thousand runs would park for each repeat that it prevents |

So across machines no check by the script can close it. But a script waits for the store to have a note before it opens a shared file or begins to append, and a resume parks on such a note.
A probe that froze the script at its write parked, and `tests/faults/test_late_nodes.py` has that case.

## A gateway that is frozen just after its check

It sends that one request on waking. A side effect's intent is saved by then, so nobody else sends it, and `settle` and `retry` are refused for a day unless forced.
So this repeats only a read. A kernel timer that kills the gateway between its check and its write would have to run out within the 0.5 s of the quickest takeover,
and would then kill gateways that are only short of CPU, which is how a cluster collapses. It was not built.
