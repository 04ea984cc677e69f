# Tests and real time

**Problem.** CI refused two of five hand-ins for tests that failed by chance. [Earlier hunts](chance-failures.md) mended such tests one at a time. The suite had also never run with Python's default buffering.

## The shell's variables

Seven tests passed only with `PYTHONUNBUFFERED=1`. The tests were wrong. Each killed a script whose text was still in Python's buffer, and then expected that text, or a park because it differed.
Plain Python loses it too, and the promise covers only bytes that have left the process. One test now flushes, and the other two run both ways.

`bench/environment.py` clears such variables for all tests and for the benchmarks that start scripts or nodes. That includes `PYTHONDONTWRITEBYTECODE`, which CI sets. CPU seconds, the least of three:

| Start of | With the variable | Without |
|---|---|---|
| A gateway's imports | 1.02 | 0.78 |
| A runner's | 0.49 | 0.27 |
| The simulator's | 0.41 | 0.34 |
| `lookahead run`, which kept its own bytecode already | 0.13 | 0.12 |

Bytecode brings a race of its own: a module that is rewritten in the same second, at the same length, keeps its old code. `Scripts.write` deletes that.

## Tiers

A mark or a folder names the tier, where regular expressions guessed it. An audit hook fails a `quick` test that starts a process, and found seven. At first it also counted what a library starts as it is imported.
That fails whichever test comes first in a worker, so it would have been a new source of chance failures.

## A stall that is taken for a wait

| Option | Result |
|---|---|
| In the product: a script with no native package, socket or pipe has not waited if it was blocked for under 1 s | **Gives stale answers.** SQLite's wait for a lock needs none of those. `test_a_long_wait_counts_even_in_a_script_with_no_such_means` fails with it. |
| The line `NO_STALLS` in each script that is seen to fail | What we had. It covered five files, and none of the shadow's own detectors. |
| Switch the detectors off for all tests | Then no resume would be tested as shipped. |
| **Switch them off in the six folders that count calls, and force them on elsewhere as a check** | Chosen |

`tests/support/stalls.py` changes each module as it loads, so a run imports what it would have, and when. About 1,250 tests in those folders ran so. Twelve needed a detector, and have it.
The other way round, `--false-waits` has every gap between calls count as a wait. That finds in one run what a stall shows once in thousands. Of about 2,700 tests it failed ten, and held up those of sleepless polls. All are mended.

With the detectors off, no count would show a runtime that seems to wait by itself. So a new test demands that most of 40 gaps are taken for none.

## Pausing processes

`scripts/stall.py` stops a test's processes for 60 to 800 ms, four to ten times a second. It picks among those that are computing, since a pause of one that sleeps changes little.

| Tests | Count | Pauses | Failed because of them |
|---|---|---|---|
| Sessions, runners, the simulator, agents and queues | 386 | 747 | 1, below |
| Transports, reports, the core and runners | 565 | 2,372 | 0 |
| Early calls, shadows and agents | 1,219 | 1,881 | 1: the tracer rightly gives no proof of a command that was stopped |
| `quick` tests of seven folders, with pauses of up to 0.5 s | 1,179 | 242 | 0 |
| Scripts and resumes, locally | 2,408 | 5,654 | 0 |
| The protocol's tests with nodes, with pauses of up to 0.4 s | 189 | 343 | 0 |

That is about two pauses for each test, at one seed. It shows that few tests are that fragile, and not that none is.

A test of a runner hung in 9 of 26 runs so: a stall gave one of its two attempts another key. With `NO_STALLS` it hung in none of 21. My first try to show that cause by a sleep failed, and I took it for wrong until a dump showed both keys.

## "A shadow makes no plan"

Reading found two faults of the product. Each has a test that fails without its fix. **Neither is proved to be what the earlier failures met.**

| Fault | Now |
|---|---|
| A snapshot that was forked while another thread was importing a module that it needs hung until its alarm, after 60 s. The agent was still awaiting it, so it never asked for another. | The fork connects before it loads anything, and such an import fails at once. The agent sees the connection end, and asks again after 0.25 s, then twice as long each time. |
| The agent gave up a pass after 15 s by the clock, up to three times, even if it had only waited for a core. | The snapshot says when the pass is at work, and the 15 s count from then. Limits on CPU end one that never stops. |

The symptom then came by itself. On a machine with a load of over 200, twelve tests in two separate runs of pytest hung in the same two minutes. In four whose folders were read, the sidecar had made its record and then
did next to nothing, while another of its threads ran on time. In a fifth, a side effect, which waits for an `fsync`, took 76 s. So the disk had probably stalled. No kernel stack was caught, and it did not recur in the next 45 minutes.
A sidecar that waits for its disk starts no guess, and no test with a timeout survives that. Two runs of CI on one disk, as at the earlier failure, could do the same.

The single failures of `test_last_moments` and `test_last_words` did not recur under either tool. The park of `test_moved_programs` was not looked into.

## What still depends on real time

- About 6,400 of the 8,100 tests start processes, and all have timeouts of 20 to 300 s. A machine that stands still for so long fails them.
- About 2,000 of those start clusters or nodes, whose leases and heartbeats run on the real clock. Only 189 were run with pauses, and the marks do not reach their scripts.
- Only the detectors of waits and a tool's wait for its sidecar are driven by the fixture. The product's other timeouts, such as replay's patience of 2 to 10 s, are as shipped.
- The new test of 40 gaps would fail if a machine spoilt half of them.

## Length

On that crowded machine the tests took 533 minutes in all, or 33.3 for each of 16 workers, and the run took 34.7. So the tail is short, and no order would gain much. The longest test is under 1% of the sum.
The suite now has 20 workers on a large machine. That gain has not been timed, and no test was shortened.

## Why failures came at the end

CI then took 42 minutes, and refused two more hand-ins. In the second, four of five failures came in the last 6% of the tests.

| Cause | How we knew | Now |
|---|---|---|
| Work stealing deals tests by count. Workers with short tests finish, and steal from the slowest folder, so at the end all start clusters at once. | By reading the scheduler. A cluster takes 22 CPU seconds and writes 400 MB to start. A 3% sample of the 7,200 other tests took 1.1 s each. | `tests/support/batches.py` spreads each folder over the run, and ends with local tests. Tests that share a cluster stay together, up to 60 at a time. |
| Each worker that had run a fault test kept its cluster to the end. | An idle cluster takes 0.27 cores. With seven workers on five cores, they piled up until a test timed out that otherwise takes 38 s. | A cluster lasts for one file, as do the protocol tests' replicas. |
| With Linux's autogroups, busy cores are shared between sessions. Each node and script has its own, while all workers, simulators and mock servers had one. | Beside eight busy sessions on one core, four processes got 3 to 4% each in one session, and 8.5% each in their own. A test that only computes took up to 240 s in that crowd, and takes about 10 s. | Each worker starts a session. |
| A pause of a gateway made the others take over its runs, in a protocol test of something else. | One failure in about 1,100 tests of clients, faults, the protocol, pages, runners and relays, with three pauses a second. | Those gateways give no verdict on silence. The twelve tests of silence run as shipped. All 86 tests of those files pass with 483 pauses of up to 4 s. |
| `stall.py` woke a process that the test had stopped during a pause. | By reading. It may be why `test_a_deposed_gateways_broken_connection_is_no_outcome` once failed, which did not recur. | It leaves that process stopped. |

One failure was the product's. Since sessions moved to runners, a silent runner's guesses at relays ran on until the runner was given up, where they should end after 2 s.
The test that demands this still passed, since the hang-up beat the run's next attempt by 10 to 30 ms, until once it did not. It now withholds the verdict until the guesses have ended, and failed 5 times of 5 before the fix.

With pauses of up to 3 s, a script that kills its runners once took three of them, not two. A script that got no CPU for a beat counted as asleep, and so was not blamed.
A pause of 2 s just before each kill repeated that. Now all of its threads must be sleeping too, and the test passes with that pause. One that truly sleeps until a second before it kills is still not blamed.

Smaller gains: the fault tests' clean-up ran `cluster ps` three times, at 0.5 CPU seconds each, and now reads the nodes' locks. mypy runs beside the tests.
CI installs with uv, where pip took 100 s. It copies the files, since each new hard link from uv's cache would change their times under running tests.

Not taken: Debian's optimised Python imports about 10% faster, but is another version than the one that the suite has run on.
All temporary files in memory would end stalls of the disk, but the product treats such a file system differently.

With all of this but the fix of the guesses, `.ci/run` took 20 minutes in a fresh clone, beside other work, where the same machine had taken 30. That test was its only failure. It is one run, and no change was timed alone.
