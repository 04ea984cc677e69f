# Watching C code's files and threads on replay

**The problem.** A live run is not traced, so replay has to judge each of C code's opens without a record of it. It let pass whatever it could not place:
a listing off the main thread, a change before the next call, a file with an old time, anything in a local run's folder, and any thread after five seconds.

**The rule.** C code may read a path only if its last change is older than a time which that very thread is known to have passed. The ends of sleeps and commands,
and a thread's start, are noted for that. It may make a file again only if nothing can have taken it. The tracer leaves a working thread only at that thread's own first new call.
The code is in `script/files/progress.py`, `later.py` and `boundary/fence/guard.py`.

| Option | Outcome |
|---|---|
| Wait for busy threads without a limit | Not taken: a thread that spins until the main one's next call would hang the run. |
| Keep tracing every thread | Not taken: a main thread that has only waited for its pool would park at its first send from C code. |
| Park at every write by C code in the run's folder | Not taken: each script that saves a Parquet file there would park. So a file that is still there is written again, which is a known issue. |
| Trace `stat` and `access` | Not built. The tracer cannot tell C code's from those of imports and of the runtime, which have no flag to carry a mark. |
| A checksum of each memory map at each step | Not built. It would read the whole map at every call of a run that never crashes. |

**Results.** Locally, 39 of the 200 scripts of `benchmarks/resume` park, as before, and none is wrong. Seven did not run, for lack of their libraries.

**What is left.** A change within one tick of the file clock after a wait passes for an earlier one. A thread that lags behind the main one can read a file that the script itself
rewrote later. After the last call, or off the main thread, a consumed file is noticed only if its removal was the folder's last change.
