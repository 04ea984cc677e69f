# Warm interpreters

## The problem

A run should reach its first call within 1 s of being submitted, and cost under 40 MB with its shadow. Plain Python
needs 1.4 s and 45 MiB only to make an openai client. When 2,000 scripts restart at once, that is 2,000 such imports.

## Options, measured

`benchmarks/warm_start.py`, medians of 11, one runner, on a 32-core machine at a load of 40 to 60. So the times are
high, and only their ratios mean much. The forks' times run from `Client.submit` and include the store's commits.

| | httpx: ready | private | ending | openai: ready | private | ending |
|---|---|---|---|---|---|---|
| A new `python` | 666 ms | 25.9 MiB | 213 ms | 1,389 ms | 44.7 MiB | 616 ms |
| Fork of an interpreter with only the runtime | 645 ms | 25.0 MiB | 174 ms | 1,741 ms | 43.5 MiB | 731 ms |
| Libraries too, heap not frozen | 101 ms | 21.9 MiB | 307 ms | 164 ms | 39.6 MiB | 780 ms |
| Libraries too, `gc.freeze()` (chosen) | 98 ms | 9.5 MiB | 61 ms | 216 ms | 15.7 MiB | 128 ms |

A fork with no libraries gains nothing. Without the freeze, one full collection makes nearly all the heap private
again, and the collections at exit make the ending slower than plain Python's.

With all twelve workloads at scale 0.25, sampled every 0.3 s, a keeper, a script and its shadows together had a median
of 21.7 MiB of unshared memory, and at most 44.2 MiB. Their median proportional share was 36.5 MiB, with six scripts on
one 48 MiB interpreter. So the target holds for the median and not at the peak. The keeper is 1.3 MiB of it.

## Which libraries: read the source, not the last run

The first plan was to preload what a bundle had imported last time. It was dropped before it was built, because:

- a runner's first run of each script would be cold, and with 300 runners there are many first runs;
- two attempts at one run could start from different states, which replay would have to absorb;
- the last run does not say whether the script set a variable *before* it imported the library.

So `runner/imports.py` follows top-level imports in the source, and stops where the environment or `sys.path` may have
changed. The price: an import inside a function or an `if` is never warm, which is the second row above. Only a short
list of libraries qualifies, since nothing can show that an arbitrary import is safe to share.

What a warm import could change, each now a test in `tests/runner/test_warm.py`:

| Risk | Answer |
|---|---|
| A library reads a variable on import (openai reads `OPENAI_API_TYPE`) | Reads are traced while warming. A run that sets one of them gets another interpreter. |
| Python or C code reads one, where no trace sees it | A list of prefixes, such as `PYTHON`, `LC_` and `OMP_`. This list is the weak point. |
| One run's API key stays in the interpreter for the next | Other variables are set only after the fork. |
| The script's folder has its own `h11.py` | It is forked with no libraries, and clashing modules are forgotten. |
| Every fork has the same NumPy random state | Reseeded after the fork. |
| String hashing is fixed at start | The seed is part of an interpreter's recipe: 0 unless the run sets it. |

## Tried and rejected: a quicker exit

Python's finalisation tears down the shared modules, and copies their pages to do so. Taking them out of `sys.modules`
in a last exit handler cut a fork's CPU time from 49 to 35 ms with httpx, and from 71 to 42 ms with openai (medians of
20). That is under 1% of a 3 s run, and it changes what destructors see, so it was left out.

## A keeper for each script

A script's children may leave its process group, so killing that is not enough. A parent-death signal reaches the script
and not its children. A keeper process, which adopts orphans, covers both for 1.3 MiB. It also enforces the limits without the runner's event loop, and lets an interpreter exit before its scripts.

## One path for a run

At first each attempt's folder had a new name. Then a script that printed `__file__`, or put a traceback in a prompt,
could not be replayed. A mount namespace would give a fixed path, but needs root. Taking the path from a frozen older
attempt would let that write into the new folder when it woke. So the path comes from the run's id, under a lock, and an
attempt that finds it held takes another path: such a run may park, but cannot go wrong.
