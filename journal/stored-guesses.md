# Guesses whose answers a provider stores

This replaces the fix in [unused_guess_stays_stored](bugs/unused_guess_stays_stored.md).

## The problem

OpenAI's Responses API stores each answer unless told not to, and the Agents SDK, pydantic-ai and DSPy use it by default. The last release started no such call early, so all three gained nothing.
The API has no idempotency key and no route that lists answers. So an early call can be deleted only by an id that comes with its answer.

Two things can go wrong, and they are not equally bad. An unused answer may stay. Or an answer that the script has used may be deleted, which breaks a follow-up, a resume or a retry. Wherever there is doubt, it stays.

## Who sends the guess

| Sender | A lost runner | A lost gateway | Hazard |
|---|---|---|---|
| The runner, as for other guesses | Leaves every answer that had not begun | Leaves none | The next gateway takes the try over while a cut-off one deletes its answer. |
| **The gateway** | Leaves none | Leaves every answer that had not begun | None: only one gateway ever has the try. |

Runners are many, run users' code and are often preemptible, so the gateway sends. It costs the gateway these requests' bytes. A script that moves to another gateway guesses its stored calls again.
At first it did not, since the runner forgot a guess once its answer had come, and the test of a killed gateway waited for ever.

Asking for a stream or for background mode would give every guess an early id. I did not build either: they change the request, and so what a provider may refuse or return.

## The ledger on a cluster

| Option | Verdict |
|---|---|
| Remove an entry before the answer is saved, as on one machine | Adds a commit to each needed call's wait. |
| Remove it in the transaction that saves the answer | Sound, but puts more work into the store's hottest statement. |
| Rows in the run's record | Needs an index of runs by account anyway, and is sealed away with the run. |
| **A table that nobody waits for, checked against the record** | Chosen. |

Changes gather for 0.1 s and go in one statement, so a gateway adds at most ten transactions a second, and one read a second for each account whose runs are starting. An entry proves nothing by itself.
Its answer is deleted if its gateway marked it unwanted, or if its attempt is fenced and the run's saved result has another id or none. A deleted, restored or lost record proves nothing, since a retry may hold a copy.
One way remained for a fenced answer to be used: the next attempt on the same gateway inherits calls. It no longer inherits one that was in the ledger and has nothing saved.

Credentials are not saved, so the next request of that team with that key does the deleting. Saving them would clean up sooner after a cancelled run, and would put live keys in every backup.

## Faults in the first experiment

- It took the first `"id"` in an answer. One in `metadata` can name an answer that is in use. The id is now found by its place in the document.
- It wrote a file before each send, which failed the call on a full disk, and never removed the empty ones.
- Each run tried every old entry three times, so a provider that refuses deletions would have slowed every later run. One refusal now ends the work.
- A 404 ended a debt, though an answer may be stored only when it ends. A young entry now outlasts a 404.

## Figures

Answers left of 15 unused guesses, on one machine, against a mock:

| Fault | At once | After the next run with that key |
|---|---|---|
| The script fails | 0 | 0 |
| Deletions are refused for a while | 15 | 0 |
| Everything is killed, with answers in or streams begun | 15 | 0 |
| Everything is killed, with unstreamed calls in flight | 15 | **15** |

`tests/early/test_stored_guesses.py` kills a runner with unstreamed calls in flight, and a gateway with answers in and with streams begun. None is left, and the used ones stay.

The drivers in `benchmarks/frameworks`, at their defaults, with 12 inputs and calls of 1 s. Each is one run on three busy cores, and equal to Python's output. No real provider was called.

| Driver | Calls | Plain | Local | Cluster, from submit to result |
|---|---|---|---|---|
| `agents_sdk_sync` | 24 | 26.0 s | 4.5 s | 4.5 s |
| `pydantic_ai_sync` | 24 | 27.5 s | 6.0 s | 6.2 s |
| `dspy_predict` | 12 | 13.0 s | 2.5 s | 2.4 s |
| `openai_responses_previous` | 24 | 25.3 s | 3.5 s | 2.8 s |

No call was wasted. The cluster's time is that of a second submit, with a warm runner.

## A second look

A model that had not written this ran the OpenAI SDK against a mock that refuses a follow-up to a deleted answer, and retrieved every used id at the end.

| Tried | Used answers deleted | Unused ones left |
|---|---|---|
| Four runs on two gateways, 80 answers: a rolling restart, a killed or paused runner, a killed store node | 0 | 0 |
| The same, with a gateway paused for 9 s, twice | 0 | 1 each time |
| The same, with a gateway killed while unstreamed calls were in flight | 0 | 14 |
| A rotated secret with 12 entries in the ledger; a cancel and a retry | 0 | 0 |
| A restored backup whose 12 entries had been used since | 0 | 0 |
| Two teams and the operator with one key. Only the owner's run deleted its entry. | 0 | 0 |
| Three local runs at once, of which two are killed or interrupted, then resumed or retried: 6 rounds | 0 | 2, after one Ctrl-C |
| 16 shapes of script, such as tools, pools, forks and abandoned streams, locally and on a cluster | 0 | 0 |

Three things broke.

- **A caching proxy gives equal requests one id.** A run's unused guess so deleted the answer that another run had used. An answer that a cache says it holds, by a hit or a miss, is now left.
  Sparing only hits would still let a retry get the id of its first try's deleted guess. The price is that guesses stay behind a proxy that says `MISS` to everything. A silent cache remains a known issue.
- **A key in the query was no part of the creditor.** A run with another key sent the deletion and got a 404, which would end an older debt. Those keys now count.
- **One answer that was always refused kept all later ones stored,** since it was always tried first. The order is now random.

`test_a_prefetch_tool_leaves_nothing_stored_either` could pass with nothing sent. It now waits for the stored guess.

## Under a cancellable quota

Such a quota hangs up on guesses, and an unstreamed answer's id comes only at its end. So it started no stored guess, and the four unmarked scripts
that use the Responses API got 0.9x to 1.1x on a cluster.

| Option | Verdict |
|---|---|
| Hang up on them last | No. Each hang-up may leave an answer that nobody can delete. |
| Treat the whole quota as not cancellable once it has seen a stored call | No. One script would double the reserve, and slow every other run's bursts. |
| Never hang up on them, and give them half of the slots beyond the seats and the reserve | Built, as "Start stored guesses under a cancellable quota", and taken back. It breaks promise 4. |
| Start none | Kept. `store=False`, or a quota that is not cancellable, gets the overlap. |

With half of the slots those four got 3.9x to 6.7x (`lookahead bench --unmarked 1 --rate 600 --seconds 20 --seed 3 --scale 0.2 --runners 1 --gateways 1 --quota 200 --baseline estimate --profile light`, one run on nine busy cores).
But a model that tested the change sent 8 needed calls at once under a quota of 8, beside one stored guess. The eighth waited for the whole 60 s for which the mock held that guess.
No share above zero avoids that, since a burst can want every slot. That script is now a test in `tests/early/test_no_traces.py`.

One part stays. A provider's refusals no longer have stored guesses hung up on, which under an unlimited quota could leave an answer for good.
