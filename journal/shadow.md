# How the shadow steps past what it does not know

## The problem
A script touches each result at once, branches on it, and counts what it has seen. A shadow that stops there finds
nothing. It also has to say how likely each call is, because wrong calls cost quota.

## What was known
Two throwaway prototypes came before this code (one run each, scale 0.25):

| | An interpreter continues the live frames | Rewritten code runs with placeholders |
|---|---|---|
| Speedup and extra model time on the 12 workloads | 4.5x, 18% | 4.8x, 15% |
| CPU over plain Python | 2.3x | 3.1x |
| The real thread on CPU-bound code | no visible cost | 6% to 86% slower |

Only the first leaves the real thread alone, so the shadow is an interpreter. Both sent wrong calls as certain behind
an early exit on a counter (`if len(included) == 8: break`), at 100% to 221% extra model time.

## Options for unknown branches
| Option | Verdict |
|---|---|
| Run one arm, undo it, run the other, merge the two logs (the first prototype) | Every `break`, `return` and `raise` is another state to merge, and odds of counters need a second mechanism. |
| Fork for each of 8 sampled futures (the second) | A fork for each disagreement, and 8 samples miss a rare exit. |
| Exact path conditions as decision diagrams | Not built. Each operation is a recursive Python call. |
| Futures with thunks, and no passes | Not built. A loop over an unknown list would have to run later against the heap as it was then. |
| **512 sampled worlds in one integer** | Chosen. |

Each statement runs once, for the set of worlds in a bit mask. An unknown condition draws a random mask by its odds.
A store made by some worlds leaves a value that differs by world. So:

- `break`, `continue`, `return` and `raise` are each one `|=`, with nothing to merge;
- a call's odds are a bit count, and two tests of one value agree;
- a counter or a list's length is a distribution with no further work, so the early exit above gets its true odds;
- `"grants" if refund == "yes" else "declines"` gives two prompts, each with its odds;
- `sorted` over keys that are partly known gives each item its odds of each place. Guessing at the leaders took the
  beam search from 3.48x to 4.28x.

The price is sampling noise of about 2 points, and values with more than 24 variants becoming unknown.

## Library code
Library code runs as it is, and only on known arguments. An unknown raises a `BaseException` from every special
method, so `format(**state)` with an unused unknown field, or a dataclass with one, needs no model of its own.

## Resuming a live frame
A snapshot is taken while the real thread waits deep inside a library. Continuing the library natively and catching
its return with a profile hook was considered and dropped. Instead the innermost call is simply made again, in a mode
in which a request maps to the key that it already had. Frames above it are cut down to residual syntax trees, with
loop iterators and finished operands read from the value stack.

## Wrong guesses
- That a table of replies could be keyed after the first request was seen. The request in flight at the snapshot was
  counted but never described to the agent, so the other six of seven equal votes ran in order: 0.37x of asyncio on
  that script, with every answer right. Only timing against a twin showed it.
- That `id()` is free. It raises an audit event, and with three hooks installed it was the top line of the profile.
- That "write N has ended" is enough to release a read. A nested side effect ends before the one around it, so the
  agent is told up to which number all writes have ended.

[reach.md](reach.md) has what scripts written without sight of the shadow then showed.

## Where the sandbox should work

Going by their profiles and source, it should work under Docker's defaults, gVisor and musl.
