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
calls go unrecorded depends on timing, so the trail holds their number between each two steps.

## Starting

Instructions in the script's process, for a script that imports `json`, with `PYTHONHASHSEED` set:

| | Millions |
|---|---|
| `python` | 82 |
| `python -m lookahead run` | 173 |
| The same, with the collector off during imports and the runtime frozen afterwards | 162 |

When `PYTHONHASHSEED` is unset, add one more start of `python -m`, which is 66 million. That restart is the only way
to know the hash seed, without which a prompt built from a set would not resume. Making it only for runs with
`--run-id` was rejected, as any run can be resumed.

Best wall time of 15 for an empty script: 18 ms plain, 138 ms at first, 83 ms now, and 55 ms with the seed set. What
helped: keeping this package's bytecode even under `PYTHONDONTWRITEBYTECODE`, and importing neither `typing` nor
`hashlib`.

Importing the sidecar takes 429 million instructions. Twenty starting at once made the crowded case 1.86x slower.
Idle priority would hide that, but an unprivileged process cannot leave it, and the script may come to wait for its
sidecar. So sidecars that nobody waits for start in turn, on half of the cores, and one whose script has already
ended only records that. Later single runs gave 1.27x to 1.51x, on cores that other work was using too. The target
is not met: the script's own start is about 2.7 times plain Python's, and twenty of those share two cores.

## The audit hook

`id()` raises an audit event, and `copy.deepcopy` calls it several times for each object. Best of 60 copies of 1,000
small dicts:

| | ms |
|---|---|
| No hook | 3.8 |
| A Python hook that returns at once (**chosen**) | 8.1 |
| A hook written in C that does nothing | 7.4 |
| The Python hook, with `id` replaced by a function that raises no event | 5.5 |

The cost is in raising the event, so a faster hook does not help, and replacing `id` would be visible to the script
for half the gain. Wrapping `open`, `subprocess` and `socket` instead would be free, but would miss any reference
taken before the wrapping, and a missed write can repeat a side effect. An arithmetic loop and `json.dumps` showed
no cost.

A permanent hook on `sys.stdout.write` made 5,000 prints take 7.1 ms instead of 2.4. It is now in place only while a
tool's body runs.
