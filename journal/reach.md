# Reach: scripts that the shadow had not seen

## The problem
The shadow was written against 12 workloads. Three batches of 12 scripts (`benchmarks/fresh/`) were then written by
someone who had not seen it. Each batch was run once before anyone who works on the shadow read it. Then each kind of
miss was fixed, and given a script in `tests/shadow/constructs.txt`.

## Figures
`benchmarks/speedup.py --no-twins FOLDER`, scale 0.25, one run each, on 32 cores shared with other work (load 10 to
50). No run gave a wrong answer. The guessing policy also changed between the runs.

| Batch | | Commit | Speedup | Of ideal | The same, no script above 100% | Extra model time |
|---|---|---|---|---|---|---|
| 1 | first try | `baseline` | 2.70x | 44% | 40% | 10% |
| 1 | after | 2a87b75 | 4.71x | 75% | 71% | 12% |
| 2 | first try | 62c8c0f | 4.77x | 91% | 75% | 15% |
| 2 | after | 2a87b75 | 5.06x | 97% | 80% | 12% |
| 3 | first try | 60f347c | 3.69x | 74% | 70% | 10% |
| 3 | after | 2a87b75 | 3.85x | 80% | 76% | 10% |

The aim was 85% on a first try. Batch 2 met it by the benchmark's own figure, but only because two of its scripts beat
"ideal" threefold: ideal makes a read wait for earlier writes, and the shadow guesses past them. Batch 3 did not meet it.
At a load of 75 to 125, batches 1 and 2 fell to 2.62x and 3.06x, with shadows at idle priority.

Ideal foresees every branch, and takes a call to depend only on results whose words it quotes. So these cannot reach it:

| Script | Of ideal | Why |
|---|---|---|
| prior_art, evolve_subjects, rank_grants, slogan_cup | 35% to 66% | Scores and verdicts decide what is asked next. |
| auction_catalogue, trip_planner, earnings_signals, churn_notebook | 52% to 66% | A number, a ranking or a filter over results lies between two stages. |
| expense_ledger | 59% | The second stage is a query over rows that all of the first stage writes. |
| redact_records, rolling_minutes | 52%, 66% | Each prompt holds text that earlier verdicts chose. |

## The kinds of miss

| Kind | Found in | Fix |
|---|---|---|
| Native code calls the script: properties, `__lt__`, default factories, stored callbacks | 1 | In the process for passes, each function's code is swapped for a stub that enters the interpreter. |
| The script is inside `groupby`, `chain` or `starmap` at the snapshot | 1 | Read the iterator's fields, and go on with an interpreted one. |
| pandas stops at the first unknown cell | 1 | A scalar placeholder: 31.5 s became 8.7 s. |
| Heaps, sets and SQLite with unknown entries | 1 | Go on with the known items, at lower odds. |
| A result leads only to an `except`, so no pass wakes for it | prototype's table | Wake for the calls in a short `try`. |
| A cached function is given a value that is unknown in some worlds | 2 | Look up the others. |
| The first call is the source of a generator expression | 3 | A bug in finding the place. |
| `SimpleQueue.get` blocked a pass for 10 s | 3 | A model, and a pass that sleeps now ends within about a second. |
| Recursion on lists that differ by world took 1 s a pass | 3 | Stop blind recursion, and lump rare variants: 2.5 s of shadow CPU became 0.95 s. |
| A folder listing missed files that the pass had written | 3 | It is unknown. |
| An SDK runs `uname` before its first request | an example | The shadow skips that. |

## Choices
**Stubs, or a model for each protocol.** Handling properties, operators and each special method in the interpreter would
have missed whatever a library calls, such as LangGraph's nodes. Stubs cover all of them in one place. The functions are
found by a short walk from the script's modules, since a scan of the heap would touch every page.

**Unknown order.** A loop over a list sorted by unknown keys goes through four rotations of it, so a call for each item
is certain. The first version also let calls that rest on one rotation out at 25%, and rag_eval's extra model time went
from 1% to 53%. Those now have odds of zero.

## Wrong guesses
- I expected frame reading to break on 3.11, 3.12, 3.14 and 3.15. It ran unchanged. The one difference came later:
  3.14 compiles `any(... for ...)` to a loop.
- The first shadow handed pandas its own unknowns. Its `isinstance` checks stop on those after one row.
- An object's address seemed a safe name within a pass. Passes reuse addresses, so two regex matches were taken for one.

## Left
`itertools.tee` and `heapq.merge` in progress at a snapshot, `format_map` with a `__missing__` that calls, and calls on
other threads. All but the last were tried in the table, failed, and are not in it in that form.
