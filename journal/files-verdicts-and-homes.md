# Verdicts on files, homes that act, and why `script/` is not 26,000 lines

This change is not in the product, but in [set-aside.patch](set-aside.patch).

## The problem

After `one-step-engine.md`, paths, opens and SQLite statements each still had a rule for a change that was cut short, and the files
kept their own settlement. 88 lines outside `home.py` tested or passed on the kind of home. `script/` had 34,086 lines against an aim
of 26,000. Behaviour and stored bytes were to stay as they were. "Before" is `86da5a3f`.

## What was done

- `Steps.changes` gives the verdict on a noted change: live, replayed, found made, repeat or park. The adapter only says what the disk
  shows. It also parks a new change that comes too early, and holds the files' settlement. `tests/core/test_layers.py` fails if
  `files/` reads a settlement, or asks on an operation's way whether a note has an outcome.
- A `Visit` for each change was not tried. It would add a step to the trail for each, which changes the stored bytes and ends batching.
- `Home` has twelve more methods that act, and `ClusterZones` overrides seven of `Zones`. The 88 lines are now 54.

## What remains

- `files/` still finds its own notes, and `Operations.is_redone` decides whether a replayed change is made again in a rebuilt place.
  About 65 checks of content call `refuse`. The engine then parks or follows the settlement, but each condition is the adapter's.
- Commands, drivers and standard input still read some settlements themselves.
- Most of the 54 lines build a part that only one home has, or are one term in an adapter's rule. A flag with another name would
  lower the count and gain nothing.
- Two tests of the home in `ends.py` were replaced and then put back. An argument is computed even for a home that ignores it, so a
  cluster run would have imported `shlex` as it parked, and called `isatty` as it ended.

## Size

**This work added 216 lines.** A method and its override take five to seven lines where the test took one or two.

| Search of the 34,086 lines | Found |
|---|---|
| Pairs of places that share six lines, by text or by shape | 4, and none of them by text |
| Pairs that share four lines | 50. Nine are the same text, 40 lines in all; 32 are boilerplate |
| Functions and classes with no user, by vulture | 0 |
| Attributes and parameters that are never read | 3, now deleted |
| Defaults that no caller overrides | 0 |

These searches go by names and text. They would miss an unreachable branch, or one idea written in two ways. No coverage was measured.

Of the lines, 22,951 were code, 5,547 blank, 3,003 imports and 2,585 docstrings or comments. The aim needs 8,100 fewer, or 24%.
Copies and dead code offer under 100. One model of transactions for SQLite and SQL servers is estimated at 700, and is untried.
All the drivers (5,100), SQLite (2,364) and the fence (996) together are 8,460. So the aim is out of reach while behaviour stays the
same. It needs a decision to park, or not to record, in whole families of cases that resume today.

## Cost

Function calls for one operation in a local run, by cProfile over 100 of each, in two runs. The machine was shared and loaded.

| | Before | After |
|---|---|---|
| An empty side-effect tool | 591, 591 | 593, 588 |
| Open, append and close | 435, 431 | 433, 436 |
| `os.mkdir` | 250, 250 | 254, 253 |
| A SQLite insert and commit | 261, 262 | 262, 262 |
| A command | 2,347, 2,316 | 2,328, 2,317 |
