# How long a slot lasts

**The rule:** a slot is held for as long as its server may be working on the call. Where nobody can see the call end, the
slot rests until the call is as old as the longest call, as a lost gateway's share already did. `Flight._unseen_work` has the cases.

## Options that were weighed

These were reasoned about, and not built.

| Option | Why not |
|---|---|
| Half-close a dead run's guesses, and free the slot when the server answers | Most servers close the connection on that and work on, which loses the only sign of their end. |
| Let a dropped function run to its end, as a request is drained | Its process ends with the script, so the rest is needed anyway. Its late value would also have to be kept from the record. |
| Rest a slot for the longest call that was measured, with no floor | Before any slow call has ended, that is too short. In the case that showed the bug, answered calls took 0.3 s and dropped ones 6 s. |
| Break any wait on the run's own slots after 30 s | Four threads on two slots, with long commands, look the same at the gateway. So the script says which slots are idle. |
| Always read the script's own streams on a thread | It would change every response behind a proxy, to mend a case that needs a second call. |

Newcomers at first took any free slot at once. Live scripts could then wait for a newcomer whose own seat was half a second
away, so a new run's calls now wait for up to 5 s.

Another wrong first try: a generator that had given way took a slot again at its next `sleep`, and hung the second time. It now keeps none across a `yield`.

## A script's own line

A tool that holds a slot may wait for a semaphore, a lock or a client's connection, whose holder needs a slot for its request. Five such
deadlocks were found in one hour, all with no fault. The rule that ends them is in `script/calls/slot_line.py`: no call waits behind one
of the same script that has sent nothing and is of lower rank. Only the last option was built.

| Option | Outcome |
|---|---|
| Hand a tool's slot straight to its request | It mends the first request only. A second one inside the same semaphore still waits behind all the holders. |
| Let a tool keep its slot, and lend it to its requests | Tasks that only wait for a semaphore would keep a cluster's slots idle. It mends neither two quotas that nest nor a blocked loop. |
| Give an async tool no slot at its start | All 150 tasks would take or wait for connections at once, and httpx's pool would time out on our queue. |
| Give way after 2 s, as a generator does | Each request would wait that long, and httpx gives up after 5 s. |
| Send lower ranks to the back as a higher one asks | Kept. All nine reproductions end. It needs no change of protocol, since a script's messages arrive in order. |

It costs two messages for each waiting tool at each request, so only 32 tasks ask at a time. The script cannot tell whether its request
will have to wait, so a tool may lose a slot needlessly. A sync tool takes one again before it sends. A task cannot wait at a socket,
and at first that put 11 calls at a quota of 4. So a task that may yet use one gives way only after 2 s.

## What cannot be had

Each has an expected-failure test in `tests/quota/test_slots.py`.

- **No wait behind a guess that cannot be cancelled.** Take a quota of N with one guess at the server. N needed calls may
  come at any moment, from a thread pool or from new runs. Either one waits or the server has N + 1. So only a cluster that
  never guesses keeps both promises. The wait is bounded by one call, since no guess starts while a needed call waits.
- **A dead run's guesses, freed early.** The server has been declared to work on after a hang-up, so freeing the slot exceeds the quota.
- **A lost gateway's share, freed early.** A call that began after its last report may be long, however short the others
  were. The quota is kept at the cost of that wait. `longest_call_seconds` shortens most of it, but not the slots for stragglers.
- **No harm from an undeclared limit.** A server with a limit and one without answer alike until the limit is met. After
  that, a refused side effect could only be hidden by sending it twice, and a queue only left by waiting. That is done for an idempotent
  one. For any other, a 429 does not prove that nothing took effect, since a service may pass on one from a service behind it. To park
  instead would stop every script whose SDK retries by itself. To hold it back until plain Python would send it does not help, since guesses
  at later calls have been counted by then.
- **A dead gateway's share of a rate, freed early.** It may have spent all of it after its last report, and the server counts that for a minute.

## Not done

An `async` tool that runs a command or writes to a socket after a request holds no slot for it. A wait in synchronous code would stop
the tasks that hold the slots. A wait before the command [was built, and taken back](bugs/async-command-after-request-has-no-slot.md).

## The 5% promise

Where nothing can overlap, each step is recorded before the script goes on. `tests/script/test_overhead.py` counts the function
calls in one step, and checks that they do not grow with the run. No speed work was done. The times are medians of five
pairs of other, larger scripts, on 32 cores at a load average of 40 to 60, so they are rough.

| Step | Calls under Python, and here | Time over Python |
|---|---|---|
| A GET of 10 ms | not counted | 1.4x |
| A POST of 10 ms | not counted | 1.8x |
| A command | 238, 1,915 | 1.1x |
| Writing a file | 28, 390 | 2.6x |
| An SQLite statement | 3, 44 | 7.7x |
| A clock reading and a UUID | 10, 42 | 1.3x |

## The rules in detail at `a2847cd`

- Needed calls go first. No guess starts while a needed call waits, or while a new run has no seat.
- Each live script has a *seat*, a slot that no guess may take. A script whose threads make several calls at once keeps that many.
- In a cluster, guesses borrow the seat of a script that is in `time.sleep`, with no thread, alarm or child, if they can be out of
  it 5 s before it wakes. If the quota is not cancellable, that takes a sleep of over 12 minutes: a guess of that age is hung up on to free a seat.
- A cluster keeps a *reserve* for new runs: 8 of 40 slots, 206 of 5,000, and never over a fifth. A cancellable quota has half of
  that, and four empty seats stand in for each slot of it: a new run uses one for the 0.1 s of a hang-up. It grows, by up to half of the quota, for the runs of a gateway that is draining or silent.
  A run that has no seat after 0.25 s starts without one. Its calls then share the slots that guesses have left: at
  once if it has moved or resumed, and after 5 s at most if it is new.
- Among needed calls, and among guesses, the team with least for [its weight](../docs/teams.md) goes first, then its highest `--priority`, then the submitter with the fewest slots,
  then that submitter's program with the fewest. One program's guesses go by odds, and then by the age of their run.
- Runs from a *long queue* take turns at guessing instead, and start nothing doubtful within 10 s of the quota's being full. A queue is
  long if it has 8 runs, and one for every four slots, and all runs outnumber the slots.

| An unwanted call | What happens |
|---|---|
| Cancellable quota | It is hung up on, and its slot rests for 0.1 s. A guess is also hung up on to free a seat, or half of the reserve. |
| Other quota with a size | It is drained, and holds its slot until it ends. One that timed out is drained until the server has been silent for ten timeouts, or for one timeout and 120 s. A stream is drained until it is as old as the *longest call*. A GET's stream that the script has closed is hung up on, and its slot rests for 1 s. |
| The same, where nobody can see it end | This is a request that the script sent itself, a guessed function that uses the network, or any call of a lost runner's own. Its slot rests until ten timeouts have passed if it timed out, and otherwise until it is as old as the longest call. |
| Unlimited | It is hung up on. |

The longest call is 30 s (in a cluster, `longest_call_seconds`), or 1.5 times the longest that has ended in the last hour.

A tool holds its slot from its start to its end, and gives it to each HTTP request that it or its threads make. A script is never stuck on
a slot of its own:

| The slot is held by | When another call of the script waits for that quota |
|---|---|
| A tool that has sent nothing yet, and may be waiting for a lock or a connection | It gives the slot up to a request, to a tool that is inside more tools, or to a call that blocks an event loop. An `async` tool that may yet use a socket does so after 2 s. |
| A tool that has run a command or used a socket | It gives the slot up after 2 s if its commands have all ended. After a socket, or while one runs, that takes 10 minutes. |
| A response that the script's own transport reads | The rest of it is read into memory. |
| A generator that has yielded | It keeps the slot only if it has used a command or a socket. It gives that up after 2 s in a waiting call's way, or 10 s without an advance. |
| A stream that the script is in the middle of | It gives the slot up after the longest call if it answers a GET, and otherwise after 10 minutes. |
| A tool that has started processes | One of them at a time borrows the slot. |
