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
