# Reach: scripts that the shadow had not seen

## The problem
The shadow was written against 12 workloads. Three batches of 12 scripts (`benchmarks/fresh/`) were then written by
a model that had not seen it. Each batch was run once before it was read for work on the shadow. Then each kind of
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

## Four more batches
Ten scripts each. The first tries are in [release-figures.md](release-figures.md); they ran on four shared cores, at a
load of 70 to 220 on 32.

| Batch | Commit | Each script on its first try: speedup, share of ideal, extra model time |
|---|---|---|
| 4 | 8506aab | citation_snowball 2.4x, 51%, 37%; incident_postmortem 1.7x, 57%, 21%; moderation_appeals 5.8x, 80%, 31%; prompt_tuner 2.7x, 36%, 0%; release_notes 4.5x, 73%, 0%; skills_taxonomy 4.2x, 92%, 8%; sql_analyst 3.2x, 44%, 0%; tender_scoring 5.9x, 60%, 41%; trial_matching 6.5x, 69%, 28% |
| 5 | 4bf8ac3 | book_index 7.0x, 50%, 12%; canary_rollout 1.0x, 89%, 69%; chatbot_acceptance 4.8x, 95%, 5%; fermi_estimates 4.9x, 87%, 6%; fleet_maintenance 5.2x, 57%, 28%; plain_language 4.3x, 256%, 11%; rental_shortlist 9.2x, 90%, 1%; slow_query_tuner 1.3x, 98%, 5%; survey_coding 7.2x, 53%, 21%; wiki_gardener 5.2x, 203%, 24% |
| 6 | 1513869 | access_review 4.1x, 151%, 10%; archive_transcripts 1.0x, 91%, 6%; cloud_costs 1.4x, 85%, 2%; competitor_watch 4.6x, 228%, 12%; conference_schedule 3.8x, 52%, 23%; customs_codes 5.2x, 59%, 11%; forecast_backtest 5.9x, 86%, 2%; log_templates 1.2x, 13%, 55%; proof_search 1.1x, 46%, 18%; roadmap_ranking 1.7x, 22%, 29% |
| 7 | 3c36201 | booking_requests 4.9x, 59%, 2%; dag_backfill 1.2x, 90%, 99%; delphi_panel 4.9x, 85%, 0%; dunning_run 2.1x, 35%, 45%; gene_annotation 5.0x, 96%, 9%; pr_reviewer 2.7x, 103%, 0%; rag_ingest 3.2x, 55%, 9%; retrosynthesis 3.8x, 51%, 26%; security_questionnaire 3.9x, 65%, 12%; tutorial_checker 1.3x, 116%, 6% |

flaky_quarantine was judged wrong. It logs to stdout, so httpx's lines were in its output and not in the replay's. A real
plain run printed the same as lookahead, and the workloads' tools now keep that logger quiet.

| Kind | Found in | Fix |
|---|---|---|
| One slow call holds up a filter, a query or a sort | 1 to 5 | [Trials](trials.md): 61% of ideal became 66% on 24 scripts. |
| `print` of objects in an unknown order skipped their `__str__` | 1 | auction_catalogue: 11.7 s became 6.2 s. |
| A mistake in a generated query was taken for the sandbox's refusal | 4 | sql_analyst: 15.4 s became 12.1 s. |
| The runtime's own tally file counted as a write, so each read went twice | 5 | 24 wasted reads became none. |
| The snapshot was taken inside an SQLite transaction | 5 | Copy the database with its open changes. |
| A sort by a comparison function ended the pass | 6 | roadmap_ranking: 44 s became 41 s. The rest is a true chain. |
| A reply is an index into a menu | 6 | Each place in some worlds. log_templates: 60 s became 54 s. |
| Guesses waited for a pass that had no credit | 6 | proof_search: 29 s became 25 s, for 53% extra model time from 28%. |
| Thread pools, asyncio, LangChain's `batch` and parallel steps | known | Each job is done where it is handed in. |
| `tee` and `heapq.merge` in progress, `format_map` | known | Read their state; fill a template field by field. |

**Probes found stops faster than batches.** Of 81 scripts of a few lines, each on one feature, 27 failed: `locals()`,
`globals()`, `eval`, `f(**reply)`, `inspect`, context variables and others. Most are now in `tests/shadow/constructs.txt`.
No batch had shown them.

**The fixes did not move the batches' means.** The longest paths show why. Most run through a score or a label that the
next prompt quotes, which ideal takes as foreseen. The formula was left as it is, so that the figures stay comparable.

**Coroutines run where they are called.** Scheduling tasks as an event loop does would need a stack for each, in every
world. Running each to its end at once makes `await` the identity and `gather` a list. It fails for workers that wait on a
queue, so such queues are unknown, and an error in the outermost coroutine does not end the pass.

## A bound with no guesses, and batches 8 to 10
Ideal could not tell a weak shadow from a true chain. `speedup.py --sure` runs a script again with one result changed, to find
what each call really depends on. At 8099004, the 96 scripts of batches 1 to 9 and the 12 workloads stood at 81% of ideal and
97% of that bound, with each share capped. So nearly all of the gap to ideal can be closed only by guessing, which costs model
time. A batch's share of ideal says more about its scripts than about the shadow: batch 9 has few prompts that quote a label.

| Batch | Commit | Each script on its first try: speedup, share of ideal, extra model time |
|---|---|---|
| 8 | 8960c8a | advisory_audit 5.6x, 96%, 10%; curriculum_tree 5.5x, 99%, 0%; incident_review 5.0x, 76%, 4%; lead_finder 7.2x, 80%, 1%; lease_abstracts 11.2x, 96%, 0%; ledger_categories 10.4x, 73%, 2%; prompt_evolution 5.7x, 41%, 3%; subtitle_localizer 9.3x, 99%, 0%; survey_coding 10.0x, 70%, 3%; text_to_sql_eval 4.2x, 32%, 0% |
| 9 | 3ac9478 | arena_ratings 14.6x, 97%, 0%; catalogue_dedupe 8.7x, 89%, 34%; dbt_model_port 6.7x, 376%, 0%; docstring_backfill 9.8x, 86%, 0%; earnings_tone 15.6x, 96%, 1%; pr_reviewer 7.7x, 99%, 0%; regulation_watch 16.7x, 84%, 14%; supply_chain_map 4.8x, 99%, 14%; synthetic_dialogues 4.5x, 99%, 0%; trial_matcher 10.5x, 90%, 10% |
| 10 | 24e7d70 | context_recall_eval 8.8x, 93%, 37%; crossword_clues 4.4x, 93%, 15%; feed_accessibility 4.8x, 198%, 3%; macro_refresh 4.5x, 78%, 9%; meta_analysis 5.5x, 61%, 6%; placement_test 2.2x, 34%, 13%; privilege_log 5.5x, 218%, 0%; substitute_cover 3.6x, 206%, 25%; terraform_drift 1.2x, 91%, 13%; water_leaks 3.3x, 72%, 0% |

The figures first taken for batches 8 and 9 were lost, and these were measured again at those commits. Batch 10 was timed once,
unread. The fixes that came with batches 8 and 9 are in 6aa72b3, cc82e88, 353a9f7 and 2d8577c: estimates for totals under a
budget, wakes for retries, heaps that are drained, shelves, temporary files, `except*` and `unittest`.

## One slow call among many
The tests answered whole waves, so they could not see a call that waited for an unrelated result. I wrote 257 probes that hold
one answer back. Of the first 93, 52 missed a call, and 18 still do. The fixed kinds are in `tests/shadow/stragglers` and
`keeping.txt`.

| Kind | Fix |
|---|---|
| A loop's variable, set in a branch or from a list of unknown length, took on the waits of every earlier turn | A store drops the old value's waits. Waking too early costs a pass; waking too late costs a call's time. |
| A wrapper that passes skip lost the wake for its retry | It is kept with the shortcut. With answers up to 0.12 s apart, 24 of 80 runs of two tests had failed. |
| A method of an object that has not arrived woke nothing | Wake if one of the script's classes has that name. |
| A set, a dict or a sort gave up on all its items for one | The known items stay, with a gap for the others. |
| One unknown value spoilt a whole SQLite connection | A placeholder in the cell. Otherwise only that table or column is in doubt. |
| Saving a row inside a query crashed the pass | `deserialize` freed the pages under the cursor. It is first given its remaining rows. |
| A memo made a pass count a call twice | compliance_rules: 27% extra model time became 1%. |
| Finding a write cancelled the sure calls on later reads | The read that has arrived serves as the early copy. inbox_assistant: 18% extra became none. |
| The fork collected the script's garbage before it had a sandbox | Collection is off across the fork. |

**These did not move the mean either.** Old and new ran side by side on all 108 scripts, once, on six cores of a busy machine:
4.87x and 4.89x, 79% of ideal each, and 11% extra model time each. In a large script, some other result soon wakes a pass, and
trials cover part of the rest. log_templates was slower in both runs of the new code: 62 s for 100% extra, against 53 s and
57 s for 62% and 84%.

**A wrong guess.** I first took every entry with an unknown key to be a new one. A reply parsed into a dict of defaults then sent
the defaults as sure calls. Now only a dict with long keys or tuples, or an empty one, is treated so.

**SQL by its words.** SQLite's authorizer names the columns that a statement reads, but cannot tell a column that is handed out
from one that is compared. A few patterns can, and a mistake only costs a guess.

## Left
- placement_test updates 61 weights after each mark, and gets 49% of the bound for 7 s of CPU. Its calls come in bursts about
  5 s apart, which fits passes that run out of time and are then put off. I did not confirm that.
- A branch with no outcome yet stands at even odds for all its items. In log_templates that starts 23 wrong calls at once,
  and uses up the allowance for waste.
- Calls for each member of a group whose labels are still arriving; a work list that is a set; `clear` on a container that has
  missed a change; a store into `os.environ` or a `ConfigParser`; a file that is read back while it is still open for writing.

## What the shadow followed at `a2847cd`

| In your script | How far the shadow gets |
|---|---|
| Functions, classes, decorators, generators, comprehensions, `match`, `try`, `with`, your own modules, notebook cells | Through all of them, from wherever the script stands. |
| Properties, special methods, validators, callbacks that a library holds, tests under `unittest` or pytest | The same, though native code calls them. |
| Pipelines of `map`, `filter`, `zip`, `itertools` and `heapq.merge` | Item by item. |
| A result that has not arrived, also in `f(x, **reply)` or `row.update(reply)` | It is stored and passed on. Only calls that use it wait. |
| A branch on such a result | Both arms, with odds. A table of up to six handlers, or a list of up to twelve choices, is tried one by one. |
| Work lists (`list`, `deque`, `heapq`, `queue`), and collections that results are still filling | On with the items that it knows, also through `sorted`, `set`, `zip`, `combinations` and slices. |
| `sorted`, `min`, `max` | It asks for every key at once. A loop over the result goes ahead if its calls do not depend on the order. |
| `locals()`, `globals()`, `eval`, `inspect`, context variables, `functools.cache`, your own memo | As in the script. |
| pandas `apply`, `map`, `iterrows`, `loc`; SQLite | Other rows, columns and tables go on while a cell waits. |
| Files that the script writes and reads back, `shelve`, `random`, numpy's generators, clocks | On a private copy. |
| A count of tokens or a length under a budget | On, with odds from an estimate of the total. |
| A retry after a failed parse, with or without a back-off; tenacity | The retry starts once the reply has failed. |
| A side effect's `status_code`, `ok` or `returncode` | It is taken to succeed where a `break`, a `return` or a back-off depends on it. |
| A commit of SQLAlchemy's; a loop over a psycopg 3 cursor | On with the objects and rows that are loaded. For reads that lie ahead, [peek](../docs/http.md#peeking). |
| Standard input | A file, and the part of a pipe that Python has already buffered. |
| `ThreadPoolExecutor`, `Thread` with arguments, `asyncio.run`, `gather`, tasks, `to_thread` | Each job is followed where it is handed in. If a pool with `max_workers` or a semaphore limits lookups, none to that host starts early. For model calls, use a [quota](../docs/quota.md). |
| Heavy local work | Beside the shadow: see [local work](../docs/explain.md#local-work). |

The `.txt` tables in `tests/shadow` have a small script for most of these, with the calls that must overlap.
