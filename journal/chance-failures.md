# Tests that failed by chance

**Problem.** One failure in a thousand tests fails the build, and rerunning finds few of them. The one in the fault
tests is in [checking-from-outside.md](checking-from-outside.md).

## How they were looked for

| Way | Found |
|---|---|
| Repeating two tests that had each failed once, 7 times on three overloaded cores | Nothing |
| Reading for sleeps and latencies, then putting a pause at the suspect place | The cancelled commit, below. Tests that raced with a latency of 0.4 to 1 s |
| Pausing one of the test's processes, chosen at random, for up to 1 s about once a second: 1,560 tests | Three that assumed an order or a speed |
| The whole suite on two cores, as a shell's background job | Six that failed because such a job ignores SIGINT. And `cluster down` killed an etcd node that took over 3 s to end: it now has as long as a store node |
| The same pauses over newer tests, and pauses of up to 0.35 s ten times as often | Nothing |
| Listing each short wait in the product, and making the other side late: a sidecar that ends 1.5 s late | The test of the terminal's summary. From the list alone, two faults of the product, below |
| Delaying three in ten of a wave's answers by up to 0.6 s, with and without every undecided guess taken as overdue | Three constructs, and a fault of the shadow, below |

A busy machine slows all processes alike, so their order mostly holds. Pausing one changes the order, and costs no CPU.

The cure was nearly always to hold a call at the simulator until the test has seen what it waits for: `"hold"`,
`"stall"`, or `together=` in `tests/support/scripts.py`. Such a test no longer notices a slow shadow. Benchmarks do.

Tests of what the gateway does with time, such as a clogged host and the limit on waste, run on a virtual clock
(`tests/support/virtual.py`). They give up real sockets for that.

## Answers that arrive apart

Pausing a whole process delays all its answers alike, so it missed these. When some answers of a wave came late, a trial
or an overdue guess made one more call, as designed, and a construct that allows no wrong call failed. Allowing doubtful
calls would have hidden wrong ones too, so the construct tests switch those two off instead, and keep their limits.

The fourth failure was the shadow's. An answer that nearly always came before the first pass came after it, and
`sorted` then guessed an order by calling a `cmp_to_key` function on two copies of one item.

## Waits that a busy machine used up

| Wait | What went wrong | Now |
|---|---|---|
| 50 ms for a thread that a tool has told to stop | The run could not be resumed. On one core with 20 busy processes, 4 cancelled timers in 100 were late | Waiting for a core does not count: 0 in 100. A longer flat wait would slow every tool that leaves a thread asleep |
| 2 s for the sidecar to close the record | A run that had ended would be shown as running | 30 s, unless a side effect is in flight |

## The cancelled commit

The test stopped the standby, began a write, and cancelled whatever waited for a replica. If the write's connection took
over 3 s to open, the store began to look for its primary, and that probe was cancelled in place of the write. A pause of
3.5 s there failed the old test and not the new one, which connects first. The store was right. The first failure's log
was not kept, so this is a cause, and not proved to be that one.

## The full store

Not reproduced in 82 runs with its limit of 1 MiB. In 30 more with other limits, one run finished where it should have
parked, and looked like a result used without being saved. It was saved: rows are compressed, and it had fitted.

## A full disk

One build failed 427 tests with "No space left on device". Each stopped cluster left 450 MB, four fifths of it etcd's
preallocated log, so a run of the suite left 13.8 GB, and pytest kept three runs. Several passes in a row had hidden this,
and had helped to fill the disk. A cluster's data now goes when it stops, and its logs stay. pytest's own removal of passed
tests' folders was not taken: it misses shared clusters, and gives the freed name to the next test while a sidecar may still
be writing there.

## Two races that load brought out

| Test | Cause | Change |
|---|---|---|
| A retry after a stall parked twice, in 1 of 4 runs that shared two cores | By reading: the main thread withdrew a doubt that a worker was still saving, and so had no number for. | It waits for the number. |
| A closed function sent its request twice, once | By reading: the script began it while the agent's offer was on its way. | A slow function that connects asks first. At first that missed one which is first called after the shadow has started, or inside another tool: `tests/early/test_late_offers.py` repeated both every time. The race is left for a function whose last call took under 10 ms, and for one under its caller's slot. Both are marked as safe to repeat. |

## A stall before the first call

Tests in `faults/test_refused.py` twice saw no guess for 60 s on a cluster. The first time, this was put down to a gateway's memory of earlier refusals, and each test got a simulator
of its own. That was not the cause. On overloaded cores it then showed in about 1 run of 100, and a dump of the runner gave the reason: the script was taken to have waited before its first call.
So that lookup counted as a poll, and no later one could start until it was answered, while the test held the answer until they had.

The runtime cannot tell a stall from a wait in C code, so it is right to hold them. These scripts now have `NO_STALLS`. No limit or assertion changed.
With 60 ms of blocked time added to the runtime's first measurement, and the snapshot put off until the first call, the old test failed locally and on a cluster, and the new one passed. It also passed 808 runs in the loop that had shown the failure.
The added time alone, in the tests of scripts, shadows and transports, failed 13 others. None of them has failed so unprompted. One got `NO_STALLS`, and the rest are unchanged.

## A check that asked more of budgets than they promise

`benchmarks/teams.py` once failed on full cores with 3,745 tokens used of 3,333, in calls of up to 500. It allowed no call to reach the server after the budget was reached there.
But each gateway spends a grant of its own, so one can pass its grant while another still has room, and a call can be slow on its way. The promise is one call for each gateway.
The check now tests that, and reads no clock. It is stricter on the amount, since the old one allowed as many calls over as there were slots, and says nothing of their order.

## Two clocks in one test

A test of a host that queues once saw no guess start for 60 s. It sets the clock by which the host is judged, but the limit on waste kept the real one.
The test's dropped guesses counted for as long as it had happened to hold them, and its calls for 0.1 s each. A pause of 0.4 or 0.8 s before each drop
spent the allowance, and failed at the same line. The gateway was right. The test's script now has an allowance to spare, and passes with pauses of 1.5 s.
So only the host's limit can hold its guesses back, which is what it asserts.

The likely source of such a pause is Python's collector. A worker that has loaded the whole suite holds 600,000 objects, and a full collection of them took 0.54 to 0.59 s.
No repeat of one file has that pause, and any test can meet it. The workers now freeze what they have loaded before the first test, so collections pass it by.

## Delays in every socket and thread

About 3,000 tests ran with random delays of up to 80 ms before each ready socket, job and thread. Parts of them also ran with each process paused for up to 0.8 s.

| Test | Cause | Change |
|---|---|---|
| Two constructs that allow no wrong call | A pass ran between two answers of one wave, and bet on the rest at odds of 48% and 79%, as designed. Any construct with a second wave could meet that | Where no waste is allowed, such a pass still starts its sure calls, but its bets wait for a pass that has seen the whole wave |
| Three gateways fill a quota | The calls of 0.1 s could be over before the shares had settled, so the peak was 7 to 9 of 10 | The first calls are held until the quota is full |
| A conversation in a library costs one wrong guess | That held only because the run was over before a second snapshot | The script allows one snapshot. Its first pass must make exactly one wrong guess, and all its passes at most seven |
| A download of 69 MB | httpx's default timeout of 5 s | It has 100 s |

The conversation shows a cost of the product. With calls of up to 1 s, later snapshots and lanes guess wrongly again: up to 11 wrong calls for 8 needed ones.
The output is right, and only the general limit on waste bounds the cost. That was not changed.

Two kinds of failure were put down to the method, and left. A gateway that is paused again and again hands its runs to others, which the stand-in
runner does not expect. And a patched socket makes a function not closed.

## A lost core that counts as a wait

A test of cookies saw 9 or 10 requests for 8 calls, in 2 of about 500 runs with no injected delay. Pausing the script showed a cause, likely that one. Once a script
has made an HTTP client or a socket, one switch of context between two calls counts as a wait, and its early lookups are made again. That is the safe side, so it stays.
A preloaded library that fakes such switches failed five of 856 tests. Their scripts now have `NO_STALLS` from `tests/support/scripts.py`, and their counts are unchanged.
Two tests of overlap also gave the shadow only 3 or 4 s. Their server now holds its answers until the requests overlap.

Of 432 tests on the virtual clock, eleven did not keep the same schedule from run to run. They vary, probably with the order of the gateway's sets.

## Tests with real processes

About 1,300 tests ran with single processes paused for 20 to 300 ms, and about 1,400 with single threads delayed around their sends, wake-ups and forks.
The delays came from a preloaded library. With no delay, that library alone fails tests of retried refusals and seven that count lookups. Tests of adopted work fail under it too. None of these counts as tried.

| Test | Cause | Change |
|---|---|---|
| Four tests of budgets and charges, found by reading | They released a held call on a sign at the gateway. A call that reached the simulator after that was held for good. All four failed when calls arrived 8 s late | They also wait for the simulator's log, and pass with that delay |
| A poll after a cancelled call | [The product's](bugs/deadline_after_a_wait_parks.md). Also, the poll's side effects could truly lose 0.5 s on a busy machine, which rightly parks | The product is fixed, and the poll sends reads |
| A restore from the wrong sources | [The product's](bugs/suspended_restore_fails.md), and only after a stop signal | The product is fixed |

### A thread that seems idle

A generated script that was moved parked twice in about 100 runs with delayed threads, both times on overloaded cores. Before replay applies a checkpoint, it waits until the other threads
have slept for 3 ms. If one sleeps amid a write by C code, its file differs from the checkpoint, and that doubt outlasts the file's renaming. A trace of a third park showed this.
That one came in 30 runs with sleeps in C code on replay. None came in 30 in which those threads computed instead, as a thread that waits for a core seems to, or in 40 with sleeps only in the first attempt.
So a busy machine alone should seldom cause it. The park is on the safe side, and is not fixed. Two scripts that were written to show it every time did not.

## Short timeouts in the tests of sessions

The stand-in script gave its timeouts of 0.1 and 0.2 s to the connection as well. If the test's process stalled while it connected, the call never reached the simulator,
and four tests failed. The timeout now applies only to the read. One of them also slept 0.5 s for the timeout, which a stalled gateway rightly puts off, so it now waits for
the timeout itself. Another had 1 s in which to release a call before its drain ended, and now has 10 s. No assertion changed.

## A helper's child was taken for a neighbour

`test_a_rollback_spares_what_another_thread_has_done_since_the_resume_began` parked once on a crowded machine, since an unknown process "was at work in the same folder".
That process had gone, so its name is not known. A trace of a like script shows a helper running `ldconfig` in the run's folder just as the first command starts, and the list of neighbours left out only the helpers themselves.
It now leaves out their children too.

## Four failures in one run of 8,800 tests

Two were the product's, and both were older than the change that was being tested.

| Test | Cause | Change |
|---|---|---|
| Ctrl-C in a tool | The product's. Its hooks on a raw file are Python, so a signal's handler could raise after the system call. The buffer then wrote the block again. It showed once tests ran with Python's default buffering. Under a timer that raises, 20,000 lines became 21,208 on standard output, 20,194 in a file and 20,440 in an appended one. | `process/raw_writes.py` notes the count before a handler can run, and skips those bytes when they are offered again. All three give 20,000. A model that had not written it then found that a write larger than the buffer, which is never offered again, made the next equal one vanish (166 of 667 interruptions), and that `tell` counted a block twice (35 of 81). Both are now 0. |
| A rolling restart, where an archive node never stopped | The product's, by reading: the node's log was not kept. Its steps await queries by `asyncio.wait_for`, which in Python 3.11 drops a cancellation that comes just as the query ends. SIGTERM is such a cancellation. | `core/waiting.py`, for every timed wait in the source. ruff refuses the other. |
| A command's last output | `kill -STOP` returns before each thread has stopped, so the script's relay could still take the line. | The command waits until all have stopped. |
| Clients against a server that misbehaves | A side effect that fails beside guesses parks, and whether a guess is there depends on the schedule. | Each case runs in order, where it must be equal to the end, and ahead, where it must be equal up to such a park. |

## Two runs that wait for one budget

A test expected both of a team's runs to go back to the queue at once, from a runner with four places. That happens only while they leave too few places.
If one came to wait a moment before the other, it went, and the second then rightly stayed for two minutes, which was also the test's timeout. A sleep in one script failed the test at the same line.
The first failure's log was not kept, so this is a cause, and not proved to be that one. The runner now has three places, and the test passes with that sleep. A test on the virtual clock has both orders with four.

## Two builds on one machine

| Test | Cause | Change |
|---|---|---|
| A buffered log had a line twice, in 7 of 60 runs with paused processes | [The product's](bugs/buffered_log_repeats_lines_on_resume.md#after-a-second-stop), and no race: the disk had given a new file the inode of an old one. | The product is fixed. |
| A server waited for an early lookup for good | The test's. An early lookup that arrives last of its round, with the script waiting for it, looked like one in its turn. So the server waited for the next, which had come long before. The failure's log was not kept, and 72 runs with paused processes did not show it. With one lookup delayed, 5 of 6 hung. | It also goes on once the next has been asked as often as this one: 0 of 6. The test of commits had the same wait. |
| A construct with a connection for each statement guessed a row twice, in 2 of 210 runs with paused processes | The script's exit removed its temporary folder under a pass that lagged. A trace showed one refused `connect`, so that pass lost an update and found the row undone. Such a guess is allowed. A first guess, that a late pass reads later rows, failed no test with delays put there. | Eight constructs leave their folder to the test: 0 of 150. |

## Another install's hard links

Five tests on Python 3.13 parked once too often, all within seconds. A second build had just installed a Python, and conda had linked the same `openssl.cnf` and `libsqlite3` into it.
A new link changes a file's ctime, so each resume took those files for changed. A loop that made such links failed five of seven of those cases, and all passed without it.
`.ci/other-pythons` now copies its files. The needless park is the product's, and is among the known issues.
