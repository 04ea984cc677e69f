# Repeatable clocks and randomness

## Record or seed
Clocks and stdin are recorded. Randomness is seeded, because a shadow is a fork: it foresees a seeded `uuid4()`, and
could never foresee a recorded one. The stream is SHAKE-256 of a secret seed, so `secrets` stays unguessable to anyone
without the record.

One stream for everything does not work. httpx draws a multipart boundary, SDKs draw idempotency keys, a runner imports
libraries before the run, and replay skips side effects' bodies: each would shift the script's next `uuid4()`. So there
is a stream for the script, for each library, and for each skipped body. A stream for each function would be finer, but
the shadow's interpreter has none of the script's frames. Other threads draw from the system: a shared stream would
hand out ids in another order on replay anyway, and could hand out a used one again.

Clocks are split the same way, and a series that runs out goes on live. So a reading never parks a run by itself: only
a request or output that differs does. `threading`, `asyncio` and the like get the machine's own clock, since a replayed
one would have them time out, or never.

## Hot loops
CPU for one `time.time()` in a loop of 3 million, on a shared machine at a load of 16 to 28, one run each:

| | Plain | Under lookahead |
|---|---|---|
| Look up the calling frame on each reading | 87 ns | 1,607 ns |
| In a run of readings, skip the look-up | 110 ns | 560 ns |

I had guessed 250 ns for the first. `sys._getframe` and `f_code` each raise an audit event, and the runtime has an
audit hook written in Python. **A loop that does little but read the clock still misses the 5% promise**; it holds
from about 10 us of work a reading. A loop that runs until a deadline takes no longer. A C extension could
close the gap, at the price of binary wheels, and was not tried.

Saving every reading would take tens of megabytes a second. Serving a fixed number of readings from one value is
fast, but goes stale when the loop ends. So a run of readings ends by the real clock, and is saved as a value and a
count. My first tick, 10 ns, is below what a float of the time can show, so `size / (time.time() - start)` could have
divided by zero; each clock now ticks by the least that it shows. A 10 s spin of 15,960,397 readings left a record of
116 KB, and replayed to the same count.

## `datetime.now`
A subclass breaks `type(x) is datetime`, pickles and C extensions. The three methods are replaced in the class's own
dict instead, which `gc.get_referents` gives without `ctypes`.

## Second thoughts: every reading has to be true
The runs of ticks above made a wrong answer with no crash: a loop that timed 3,000 calls of a 60 us function reported a
median of 10 ns. I had reasoned about loops that wait for a deadline, and not about loops that measure.

| Option | Verdict |
|---|---|
| Keep the runs, and start a new one whenever the real clock is over 1 us from the tick | Not built: still false below 1 us, and a measuring loop starts a run at each reading. |
| Stop recording after 1,000 readings | True, but a loop that counts until a deadline no longer resumes. |
| Record every reading, in compressed blocks | Chosen. |

A block holds the differences of 16,384 readings, one byte's place at a time, under zlib's level 1. Six million readings
left 3.8 MB, or 0.64 bytes each. Past 16 MB in one attempt the readings stay true and are not saved, so a replay that depends
on them parks at its next call or output. CPU for one reading in a bare loop, three alternating runs on a busy machine:

| ns | Plain | Ticks | Blocks |
|---|---|---|---|
| `time.time` | 75 to 102 | 288 to 437 | 451 to 755 |
| `time.monotonic` | 67 to 137 | 306 to 476 | 398 to 631 |
| `datetime.now` | 152 to 245 | 1,014 to 1,017 | 940 to 965 |

So the truth costs about 0.2 us a reading in such a loop, which is the packing.

## A crash is a pause
Monotonic clocks used to leave out the time for which a run was down, so a token that the script renewed by that clock was
used after it had expired. The run now saves once how far its monotonic clock leads the wall clock, and every attempt keeps
that lead. That also removed the stamp that each call and sleep had saved.

## time-machine
It casts `time.time` to a C structure and writes a pointer into it, so a Python stand-in means a segfault. I first thought of
making the stand-ins real built-ins (`PyObject_Call` as the C function, and a Python callable as its `self`). That stops the
crash, but time-machine calls the saved pointer with the `time` module as `self`, which is not callable. Instead it is shown
the real functions while it loads and patches. My first try covered only `patch()`, and still crashed: version 3 looks them up at import.

## gevent
A script that patched with gevent hung. Modules of the runtime that were loaded after the patch got gevent's `get_ident`, and
earlier ones the real one, and the snapshot's fork went through gevent's `waitpid` with every signal blocked. One option was to run
each greenlet's calls on a real thread, as asyncio's are, but a green socket cannot leave its hub. So greenlets count as threads: the
runtime takes its primitives from one module that bound them first, and its three waits use the patched ones. Such a script gets no
snapshot. It overlaps its own calls already.

## Reads of descriptor 0

A stand-in for `os.read` on resumes was tried, which first brought the real input to where `sys.stdin` had got. It was taken
out again: it put a frame of the runtime's into every `os.read` of a resumed run, and so into tracebacks that replay compares.
