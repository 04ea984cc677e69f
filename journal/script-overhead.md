# What `lookahead run` costs a script that gains nothing

No script may run 5% slower. Two shapes make that hard: 3,000 chained calls of 1 ms, which leaves about 50 µs a
call, and 20 copies of a 4 s chain on 2 cores, which leaves about 20 ms of CPU for starting each.

All figures are from one 32-core machine with CPython 3.13, shared with other work (load average 15 to 55), so wall
times are high and noisy. Instruction counts are from callgrind and do not depend on the load.

## A call

Median of 1,000 calls of a tool that returns at once:

| Its result is saved by | µs |
|---|---|
| One `write` to the run's trail file (**chosen**) | 99 |
| The same, after one round trip to the sidecar, as a limited quota needs | 404 |
| The same as the first, after an `fdatasync` of its intent, as a side effect needs | 1,173 |

So a local trail never goes through the sidecar. The sync stays: without it a power cut could repeat a side effect.

That was still too much for 1 ms calls:

| | Instructions a call | 3,000 calls, against plain |
|---|---|---|
| First version | not counted | 1.30x |
| Fewer clock stamps, no messages for quick tools (commit 21e574b) | 308,000 | not timed |
| Quick tools that only compute run as plain code (**chosen**) | 31,000 | 0.96x to 1.11x in six runs, median 1.06x |
| Plain Python | 3,000 | |

No one function took more than a tenth of the 308,000, so trimming could not give the factor that was needed. Which
calls go unrecorded depends on timing, so the trail holds their number between each two steps. Such a tool's short
sleep now skips the runtime too: one paired run gave 1.06x before that, and one gave 0.99x after.

## Starting

Instructions in the script's process, for a script that imports `json`, with `PYTHONHASHSEED` set:

| | Millions |
|---|---|
| `python` | 82 |
| `python -m lookahead run` | 173 |
| The same, with the collector off during imports and the runtime frozen afterwards | 162 |

Best wall time of 15 for an empty script: 18 ms plain, 138 ms at first, then 83 ms, and 55 ms with the seed set. What
helped: keeping this package's bytecode even under `PYTHONDONTWRITEBYTECODE`, and importing neither `typing` nor
`hashlib`.

Importing the sidecar takes 429 million instructions. Twenty starting at once made the crowded case 1.86x slower.
Idle priority would hide that, but an unprivileged process cannot leave it, and the script may come to wait for its
sidecar. So sidecars that nobody waits for start in turn, on half of the cores, and one whose script has already
ended only records that. Single runs then gave 1.27x to 1.51x.

### The hash seed

A resumed script must get its sets in the same order. Python takes a seed only from the environment, so every run
first started Python again, for 66 million instructions. We believed that to be the only way.

| Option | Outcome |
|---|---|
| Restart only runs with `--run-id` | Rejected: any run can be resumed. |
| Overwrite the secret in a running interpreter | Not built: every string and dict already holds hashes. |
| A shell launcher that sets the variable | Not built: it does nothing for `python -m lookahead`. |
| Record the secret that Python drew; on a resume, a tracer gives it to the new interpreter (**chosen**) | 1 ms at the start. Works on 3.11 to 3.15. |

A sandbox may forbid tracing, so a run with `--run-id`, which someone plans to resume, still pays for the restart.

### Where the crowded case stands

The target is **not met**. For a script that imports `json`, best of 15, at a load average of 76:

| | CPU, ms | Page faults | Instructions, millions |
|---|---|---|---|
| `python` | 36 | 1,230 | 96 |
| With the restart (commit 365ea97) | 83 | 3,752 | 159, and the restart |
| Now | 61 | 2,960 | 153 |
| Now, with no sidecar forked at all (an experiment) | 54 | 1,819 | not counted |

Besides the restart, we dropped the compiling of each record's constructor, and the built-in `compile`, which sets
up the `ast` classes (1 to 2 ms). Twenty copies, on three pairs of cores that other work was using too:

| | Against plain |
|---|---|
| With the restart | 1.22x, 1.32x, 1.27x |
| No restart; no idle sidecar starts while a crowd is arriving (**chosen**) | 1.15x, 1.20x, 1.13x |
| The same, holding back for ten times the script's wait for a core | 1.14x, 1.15x, 1.13x |
| No sidecar forked at all, in a later batch where the chosen one gave 1.19x to 1.23x | 1.14x, 1.07x, 1.13x |

The longer wait gained too little for the lookahead that it delays. The last row bounds any design that forks the
sidecar later: what remains is importing some 45 modules, none over 2 ms. An early run with the sidecars locked out
gave 1.07x and suggested that they were most of the cost, but repeating it gave 1.19x.

## The first early call, and each request

A loopback server that answers at once, `httpx`, best of five:

| | Plain | Before | Now |
|---|---|---|---|
| Launch to the script's first line, ms | 23 | 63 | 49 |
| First request to the first early one, ms | | 84 | 53 |
| A prefetched call, with the library's own work, ms | 0.96 | 0.98 | 1.28 |
| A side effect, ms | 0.97 | 6.9 | 7.1 |

The sidecar now compiles the sandbox's filters (21 ms) while the script is importing. About 43 ms of what is left
is the snapshot importing the shadow. Nothing changed in the last two rows, which show the noise. A side effect's
two syncs take 1.2 ms and its fresh connection 0.7 ms; a profile showed no other large part. A chained request costs
2 ms more than under plain Python, so the promise holds for calls of about 40 ms and more.

## The audit hook

`id()` raises an audit event, and `copy.deepcopy` calls it several times for each object. Best of 60 copies of 1,000
small dicts:

| | ms |
|---|---|
| No hook | 3.8 |
| A Python hook that returns at once | 8.1 |
| A hook written in C that does nothing | 7.4 |
| The Python hook, with `id` replaced by a function that raises no event | 5.5 |

The cost is in raising the event, so a faster hook does not help, and another `id` in `builtins` would be visible to
the script for half the gain. Wrapping `open`, `subprocess` and `socket` instead would be free, but would miss any reference
taken before the wrapping, and a missed write can repeat a side effect. An arithmetic loop and `json.dumps` showed
no cost.

**Chosen:** after 2,000 calls of `id`, the same built-in object is pointed at C functions that the interpreter
already exports, and that raise no event. It needs no compiler, and is undone if the script adds an audit hook.

| | `id`, ns | 1,000 dicts copied, ms |
|---|---|---|
| Plain, 3.13 | 43 | 3.77 |
| Under `lookahead run`, 3.13 | 52 | 3.74 |
| Plain, 3.11 | 39 | 3.86 |
| Under `lookahead run`, 3.11 | 43 | 3.98 |

`time.time()` still takes about 330 ns against 65. Taking one Python call out of it changed nothing that we could
measure. It would take native code.

A permanent hook on `sys.stdout.write` made 5,000 prints take 7.1 ms instead of 2.4. It is now in place only while a
tool's body runs.

## Reads that the script sends itself

A chained request cost 1.0 to 2.0 ms more than under plain Python, and the first one waited for the sidecar's imports.
The sidecar's profile was flat: two hops, a commit and some 15 turns of its event loop. With no guess to pick up, none of
that buys anything.

Unless a table says otherwise, figures from here on are for CPython 3.11 on a 32-core EPYC sandbox whose host has other
tenants. Old and new ran alternately, and old is commit `a65c2db`.

| Option | Outcome |
|---|---|
| Send by the script's own transport | Not built. A thread that is blocked in a library's `recv` cannot fork a snapshot, so every script would lose the overlap of its first call. |
| One sidecar shared by a user's runs | Not built. It would outlive runs, and have another run's environment, limits and network. |
| Let the agent and the script race for each key | Not built. In a chain both come to the same call at the same moment, so it would often be sent twice. |
| A sender in the script's process, on the gateway's parser, for as long as no snapshot exists (**chosen**) | Below. |

The script forks each snapshot itself, so it knows without asking that no guess exists. A call that is in flight at the
fork is handed to the gateway, which treats the script as its connection. So a 429 that a guess has caused is still hidden,
and prefix caching still sees the call. Streams are handed over too, which keeps one way of saving parts. After 16 quick
reads that gained nothing, the agent drops its snapshot and the script is on its own again.

| Added to each call, ms | Old | New |
|---|---|---|
| A server that answers at once, 2,000 calls | 0.95, 1.09, 1.15, 1.21, 1.97, 2.00 | 0.16, 0.25, 0.31, 0.44, 0.45, 0.68 |
| A server that takes 10 ms, 500 calls | 1.04, 1.08, 1.24, 1.32, 1.74, 1.95 | 0.06, 0.20, 0.45, 0.56, 0.67, 0.79 |

Slower calls cost more, which we put down to cold caches: relayed calls of 60 ms took 1.1 to 3.7 ms extra, at up to 1.06x.
So "quick" was raised from 50 ms to 0.1 s. The script then sent 136 of 200 itself, for 1.8 ms each and 1.03x. Longer calls stay
with the sidecar, since a rest could cost them more lookahead than it saves.

Two things went wrong:

- An idle connection of the script's blocks the sidecar's at a server that takes one at a time, and the reverse. Each side
  now closes its idle connections when the other takes over.
- The snapshot is now forked just after the first request has left, and a test of Ctrl-C then hung in one run of three.
  Python ignores an exception in a fork handler, so that moment had always lost a Ctrl-C. Signals are now blocked for it.

## Side effects

The target of 1 ms is met for a function (0.6 ms) and **not** for a request. Under the profiler, a request's two syncs took
1.4 ms and its new connection 0.7 ms. The script now syncs its trail while the sidecar syncs the intent. That changed
nothing that we could measure: 2.45, 2.47 and 3.01 ms before, and 2.58, 2.71 and 2.80 ms after, with other work added to each
call in between. Writing into space that was allocated in advance took a sync from 200 to 135 µs, which was too little to adopt.

Only sending it from the script's process could get under 1 ms. Then a killed script would leave the outcome unknown and
its run parked, where the sidecar now finishes the request and saves it. We kept that. Reusing a connection would risk
the same parking, whenever a server closes it at the wrong moment.

## A crowd

Twenty runs on two cores. The last one starts its first call when all of them have started up, so each millisecond of
start-up counts ten times.

| Step | Effect |
|---|---|
| A waiting shell stands in for the sidecar, in place of a fork | 2,089 page faults in the script, against 3,138 |
| An attempt that never needed its sidecar leaves its messages in a file, for the next reader to record | No SQLite import at its end, which took about 45 ms |
| Sidecars wake in turn, and only on idle cores if the scripts are bound by CPU | 2 of 20 started, in each of two runs of the chain of sleeps |
| This package's modules are found and read with fewer steps | 1.6 ms |
| `msgpack` gets only the native half of `datetime`; the data watch and the exchanges are imported on first use | The last two: 8.6 million instructions |
| Replacing `importlib`'s own loading function during start-up | Rejected: 4.3 million instructions are too few for that. |

The first rule for a crowd asked that a run had waited for a core 1.5 times as long as it had run. A harness that starts its
copies one after another gets less CPU as they pile up, so they wait less than that, and nearly every sidecar started:
6.4 to 6.8 s of CPU, against 3.9 to 4.8 s before the change. The first run is also alone when it starts. So the rule now
asks for half, and a sidecar checks between its imports whether a crowd has come.

| Against plain | Old | New (commit `2e9fa20`) |
|---|---|---|
| HTTP chains whose imports and work saturate the cores | 1.32x, 1.47x, 1.50x | 1.03x, 1.15x, 1.21x |
| Their CPU | 1.37x, 1.57x, 1.58x | 1.05x, 1.12x, 1.19x |
| Chains of sleeps, best of three | 1.14x, 1.14x, 1.16x | 1.09x, 1.10x, 1.10x |

After the last imports were put off, six more pairs of each gave medians of 1.04x and 1.09x. So the target is met within the
noise for the first, and is **not met** for the second. What is left there is start-up: it may take about 22 ms, and takes
about 35. That is 74 million instructions on top of Python's 70, over a third of them spent reading the bytecode of some 80
modules, none of which stands out.

## Thousands of calls

CPU grew in line with the calls, at 10 ms each, and half of it was the shadow's. A profile by process showed 41 snapshots for
44 passes over 4,000 calls. A snapshot was replaced whenever the script was 96 calls ahead of it, often in the middle of a
pass whose CPU was then never counted, and each new one paid for the shadow's imports and a fault on every page.
It is now replaced once passing old calls again has cost as much as that does.

| 2,000 calls of 50 ms, on 3 cores of a busy machine, one run each | Snapshots | CPU, s | Time, s |
|---|---|---|---|
| After 96 calls | 21 | 15.7 | 11.7 |
| Once it pays (**chosen**) | 4 | 11.3 | 8.3 |

With calls this quick the script is bound by CPU, since its library still builds and parses every request.

## Hot loops

Ordinary computing costs nothing: four more rounds of arithmetic, recursion, allocation, JSON, regular expressions and
sorting took 4,235 million instructions under plain Python and 4,228 million under `lookahead run`. Wall times of such work
ranged from 0.81x to 1.02x between pairs, so they could not have shown that.

`time.monotonic` was the slowest reading, at 20 to 24 times plain, because it has to know who is asking and hashed the
caller's code to find out. It now compares the caller's globals first.

A loop that only reads a clock is still **not** within 5%.

| Option | Outcome |
|---|---|
| Record less | A hot loop already records almost nothing. The cost is the Python call that stands in for the built-in. |
| Serve a run of readings from `itertools` objects, with no Python frame | Not built. An exception or a second thread inside the chain would break it, and it would still be about twice plain. |
| A native module | Not built. Installing from source would need a compiler, or else a second copy of the logic, for loops that do under 8 µs of work a reading. |

A later round kept the Python stand-in and made it do less: floats in place of long integers, no audited look at the caller's
frame, and one BLAKE2 block for a short draw. It also put the modules that every run imports into one file of bytecode.
Commits `259c3d5` and `8099004` in turn, one pair each time, on a 32-core EPYC whose host has other tenants:

| Added | Old | New |
|---|---|---|
| `time.time()`, µs | 0.67, 0.39, 0.42 | 0.28, 0.42, 0.27 |
| `time.monotonic()`, µs | 0.99, 1.01, 1.05 | 0.33, 0.36, 0.32 |
| `datetime.now()`, µs | 1.00, 0.67, 1.00 | 0.81, 0.90, 0.79 |
| `uuid4()`, µs | 3.2, 3.7, 3.4 | 1.8, 2.3, 1.8 |
| `os.urandom(16)`, µs | 2.7, 3.0, 3.0 | 1.5, 2.5, 1.6 |
| Twenty chains of sleeps on two cores, over plain | 1.13x, 1.09x, 1.06x | 1.08x, 1.10x, 1.03x |

The loops gained, and are still 1.8 to 5 times plain. The crowd's gain is within the noise. Starting the waiting shell only
when a file is first changed would save a crowd one more process for each run; that was begun, and dropped unmeasured.

## Long texts and shell commands

Two costs grew with a payload. The search for hosted tools made fifteen passes over a request's body, at 6 ms a megabyte, and
now makes one. Compressing a result took 16 ms a megabyte while the script waited, so rows over 128 KiB are stored as they are.

A tool that runs a subprocess took one sync for its intent and another for the mark that says it does more than HTTP. They now go
together. A command of 25 ms still takes 1.10 to 1.14 times as long, since its intent and its result must each reach the disk.
