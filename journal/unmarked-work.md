# Taking local work that has no mark

## The problem
0.2.0 took unmarked functions' values from forks, and got some wrong: its key held only the attributes that the user's code names
([the bug](bugs/adoption_misses_unnamed_members.md)). 0.3.0 took only marked ones, which cost the twelve workloads about 7%, and had
both the shadow and the script do the same work. The limit is local work done once, on all idle cores.

## The rules
| Question | Tried | Chosen |
|---|---|---|
| What is in the key? | A prototype took plain data and functions only. | Also plain classes and their objects, each whole. What cannot be taken whole is refused. |
| Which members of a module? | Any that some code in reach names. That refused a function with `re.sub`, `json.dumps`, `statistics.fmean` and `math.sqrt`. | A module is never a value. `module.member` is resolved from the bytecode. |
| `"{0.__globals__[x]}".format(f)` | The prototype's known hole. | `format` is allowed only on a literal or a global text whose fields name no attribute. |
| Addresses, by `repr` and `hash` | | Those of functions, classes and NaNs are in the key. An instance's ends the worker, since keying it would miss every object that is younger than the snapshot. |
| Codecs, which reach the user's code by a name | | They end the worker. |
| A set that was added to and restored | Its items are equal, but its later order may not be. | The key has its table. |
| Clocks | Unmapping the kernel's clock pages. Every worker of the unit tests died: CPython 3.11 reads the monotonic clock to take any lock. | The pages are blanked, so that a reading becomes a system call. The monotonic clock is let through, and its stand-ins keep it out. |
| A resume | | It computes the value again, since the key has addresses. |

## Doing it once
A worker stays in the idle class. While the script waits for it, it gets the script's priority. Linux allows that only with `CAP_SYS_NICE` or
`RLIMIT_NICE`. Without those the script gives up on a starved worker, as before, and now has it cancelled. Workers at niceness 14 that the script
always waits for were turned down: they take time from other scripts, and the wait has no bound. Workers at the script's own priority would need
passes at that priority too, and were not built.

The script first sent the signal itself. The fence counts any signal as a side effect, so the agent sends it. The wait for a worker
also counted as a wait for the world, which makes early lookups stale. It no longer does.

## Gains
One run each at scale 0.25, on four cores of a shared and heavily loaded machine. Only the taking of unmarked work differs. Every answer was right.

| | Off | On | CPU, off | CPU, on |
|---|---|---|---|---|
| extract_heavy | 14.4 s | 9.5 s | 16.5 s | 10.7 s |
| fact_check | 16.2 s | 13.8 s | 11.9 s | 8.1 s |

A first run with it on, which began while tests ran on the same cores, took 27.8 s and 23.2 s. In that run rag_eval took 12.5 s, map_reduce 16.9 s
and code_repair 53.3 s, against 10.4 s, 16.9 s and 47.3 s with it off on quieter cores. Those three were not run again.

With a busy loop on each core, neither the raised priority nor cancelling shows a gain above the noise:

| Seconds | Plain | Off | On | On, with no privilege |
|---|---|---|---|---|
| 20 scores by `difflib` on one core, with an instant model and then one of 50 ms | 13.6, 13.1 | 14.8, 15.9 | 16.5, 14.3 | 14.5, 15.6 |
| extract_heavy on four cores, the three side by side | | 59.6 | 60.2 | 55.9 |

The first row is over 5% slower than plain Python in every mode. The second had about 80% extra model time in every mode. Neither cause was found.

## What a tester broke
A model that had not written this compared it with plain Python. Each row but the last two was a wrong answer or a hang that it reproduced.

| Case | Rule now |
|---|---|
| An object of `class Memory(list)`, or of a subclass of `dict`, `str`, `Counter` or an error. Its content was not in the key, so values were stale and appends were lost. | An object is taken only if all its bases are the user's, `object` or `tuple`. |
| A search that runs until a thread or a signal sets a flag. The script waited for a worker that never saw the flag. | Beside a thread or a handler, only a finished value is taken. Refusing all values under a timer was tried first, and is more than is needed. |
| `s.add(s.pop())` leaves the table as it was, but not the next `pop`. | The key has the place at which `pop` goes on. |
| Two equal texts that were one object in the worker and two in the script, so `is` differed. | The value lists all the places of such an input, and the script checks them. To key all aliases would miss more often. |
| A dict whose key has changed its hash, and a class that is registered as a `Mapping` later. | Keys have to be plain. The key has the class's roles. |
| The script read the stub in `f.__code__`. | The audit event of that read puts the original back. |
| An error from a signal's handler was swallowed if it came as the inputs were compared. | It is raised. |
| Work that was taken no longer counted as time in which a job may have ended. | It counts with the worker's seconds. |
