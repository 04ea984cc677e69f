# One engine for every step

## The problem

"Match, save the intent, act, save the outcome, else park" was written apart for tools, HTTP, other crossings, files and SQLite.
"Is this replay?" had eleven predicates. 66 files reached each other through `Runtime`, and 400 lines of protocols hid those
cycles from the import test. So a rule that was mended for one kind of step stayed wrong for the others.

## What was done

- `replay/position.py` has the eight questions that really differ. Its table test checks that no two have the same answers.
- `replay/steps.py` takes tools, requests, commands and drivers' calls through the same stages, and `verdicts.decide` is the one
  table for a recorded step. `Crossings.cross` and the options `writes` and `resumable` had no caller, and are gone with
  their branches. A crossing's own copy of `GiveUp` is gone too.
- A wait is a generator, so a thread and a task share `Crossing.begin`. `Port.cross_async` remains as 20 lines that await it.
- Each adapter gets `Steps` and the parts that it names. One real cycle is left, between the files and the checks of output. It is
  two small protocols in `files/parts.py`.

## What was not

**Files and SQLite are no steps.** They ask the engine for their position, for whether the record goes on, and for settlements and
parks. But they still match their own notes, and judge a change that was cut short by looking at the disk. That is another rule than
the steps' table, which may not look at the world. No attempt was made to join the two. Likewise, a gateway still judges a request
that was cut short, since only it knows whether that was sent.

**It deleted nothing on balance.** The estimate had been 1,300 lines, and the hope a `script/` of 26,000. These changes added 4,204
lines and removed 3,747. The copies of the decision were about 25 lines each. The rest of each adapter is its own: slots and output for
tools, hang-ups and streams for HTTP. Explicit imports and constructors took as many lines as the protocols had. `files/` has 10,000
lines and the drivers 5,100, so a smaller `script/` has to come from parking in cases that those now model.

## Cost

The machine was shared and loaded, so counts are the better measure. "After" includes the other changes of the same hour.

| | Before | First version | After |
|---|---|---|---|
| Function calls for an empty side-effect tool | 607 | 629 | 607 |
| For a command | 2,416 | 2,437 | 2,420 |
| For a tool with one request, in order | 3,980 | | 3,950 |
| Millions of instructions to start, by valgrind | 208.9 | 214.5 | 213.5 |

The listeners cost about 20 calls a step. Having `is_behind` return at once in a first attempt won them back. The start pays for
about fifteen more modules. Importing `crossings` and `logged` on demand saved a million instructions of that.

`benchmarks/overhead.py`, in turn, with the time that lookahead adds:

| Case | Before | After |
|---|---|---|
| `start`, ms | 76, 234 | 57, 61 |
| `function-effect`, µs a call | 241, 231 | 177, 181 |
| `call`, µs a call | 1,152, 1,222, 1,037 | 1,196, 1,096, 900 |
| `commands`, ms a call | 2.9, 3.3, 2.3, 3.5, 4.0 | 4.0, 4.0, 4.2, 6.4, 3.8 |

One more pair of `call`, made beside a test run, had 1,881 and 3,537. `commands` looks worse, so each of the two large commits was
timed beside its own parent: 4.32 to 4.28 ms for the engine, and 3.78 to 3.67 for the parts. So the difference is noise, or comes from
another change. It should be timed again on a quiet machine.

## Tests, and a slip

`tests/replay/test_schedules.py` crashes 1,000 seeded scripts at random points in four seconds. It caught each of nine faults that
were put into the engine, such as an intent that is not saved or a settlement that is not spent. Its order of threads is a stand-in.

Moving `recorded` to another module gave a stale lookup after `event.wait(60)` on an event that was set already.
`ordering/blocking.py` lists by name the modules whose frames may lie between the script and a wait, and did not know the new one. No
test had noticed, and a search for such lists found it, with a second in `files/signals.py`. The first now has a case in
`tests/early/test_stale_lookups.py`. Search for a module's name as a string before moving a function out of it.
