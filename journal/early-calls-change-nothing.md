# Starting a call early changes nothing

Testers showed 47 ways in which looking ahead changed a run that had no crash. Each has a file in [bugs](bugs). These are the
rules that closed them.

## Rules, and what each cost

Speedups are geometric means of the twelve workloads at scale 0.25, one run each, on a shared machine. Unchanged code gave
5.10x to 5.43x at loads of 2 to 56, so differences under 6% mean little. The first six were timed as trial patches, each alone.

| Rule | With | Without |
|---|---|---|
| The tool in progress is a context variable on both sides | 4.91x | 5.10x |
| A snapshot runs no handler or finalizer | 5.08x | 5.10x |
| The shadow never sends the script's ids | 5.01x | 5.10x |
| Local work is adopted only with `pure=True` | 5.04x | 5.42x |
| A side effect with no `writes` fences every lookup | 5.12x | 5.11x |
| The same, on a loop of lookups and unmarked POSTs | 1.0x | 1.65x |
| All rules as finished, at a load of 60 | 3.70x | 4.18x |

In the last pair, `extract_heavy` went from 17.6 s to 29.0 s and `fact_check` from 14.0 s to 24.7 s, as their local work has
no mark. No other workload lost over 30%, and every run was right. These rules were timed only in that pair:

- A wait counts by its happening, and passes to whoever gets work after it.
- What cannot be watched is a write that lasts: a writable shared mapping, or the script's own use of `ctypes`. That reuses
  the rule for a subprocess that is still running, so keys did not change.
- The files that `reads` names are checked for changes by their times.
- A poll, or a lookup to a host that the script throttles, is counted by the shadow but not proposed.

Twenty crowded chains took 1.12 to 1.22 times plain Python's time at loads of 25 to 60, against 1.10 and 1.13 before. That is
with all of this release's other fixes, and was not split up.

A second round added rules for native clients, commands, drivers' reads, locks and tasks. Six workloads gave 3.63x with most of
them and 3.38x without, one run each at a load of about 60. They make only HTTP requests, so that shows no loss where the
rules do not apply. Where one does, a loop of 12 lookups and commands went from 0.9 s to 5.3 s.

## Tried, and dropped

| Idea | Why not |
|---|---|
| Never start a lookup early | It closes every ordering bug, and gives 1.60x. |
| No lookup overtakes a library call outside a short list | 4.20x against 5.11x, and `fact_check` took 85 s for 8 s. It still missed a store into a mapping. |
| Any sleep in a loop with a `return` holds lookups back | A side effect's retry loop looks just like a bounded poll, and would put its script's lookups in order. |
| Decline snapshots if the script handles `SIGCHLD` | A relay's heir signals too. |
| Refuse a fork's value if it holds part of its input | Every tool that echoes an argument would run in order. |

Three more were only reasoned about:

- Counting a thread's voluntary context switches would see any blocking, but the GIL, printing and the record cause them too.
- Refusing C code's `open` in the sandbox would keep it from named pipes, and from every regular file as well.
- Letting guesses fill a pool's size is unsound, since the script's threads may start other requests at any moment.

## What is left

Each has a test in `tests/early/test_still_open.py`.

- A wait that C code makes, and that is over at once, has no event and no name to replace.
- C code that reaches `connect` through a module that cffi has compiled, or in a package that is taken only to compute, is not seen.
- A stream cannot be asked again once the script has its start, so a later echo of a tracing id stands.
- The shadow does not learn that a command or a lock makes its lookups stale, so it goes on sending copies. A loop of 8 commands
  and lookups sent 24. None of the answers was stale, so the pacing was left as it is.
- On Python 3.11 `None` hashes by its address, which the kernel draws for each process. A fork has the same, and a resume does not.
  Two cures were weighed and not built. Fixed addresses would take a defence against exploits from every script. Changing the hash
  on a resume would leave each table that already has such a key, C code's too, giving wrong answers in place of a park.
- Seccomp cannot read a path, so C code can open a named pipe that it was not handed as an argument.
- A sleep in a side effect is foreseen from its source, and some look like retries.
- The runtime's stand-ins for SQLite connections and folder entries have types of their own.
