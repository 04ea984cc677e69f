# The first rounds of a loop

## The problem

With about 20 calls of 1 s, programs ended two or three call times after their best. Traces of the agent showed why. With lanes, the
first item ran in order to get a sample, four followed, and then the rest. The limit is one round for each call in the longest chain.

## The rules

| Rule | Why it wastes little |
|---|---|
| **Wide.** 32 items start at once if the `for` loop that came round has no `break` or `return`. | A search still opens with four. So does a loop whose stand-ins may not fit, or whose requests have changed with them. |
| **Early.** The script forks 0.2 s into a call that the pass could not see past. Answers are made up from the request. | One fork gets a meaningless word. The other gets the prompt's labels, or all of it. A schema's fields differ too. Only new requests from the script's own stack are sent. |
| **Inner loops.** Lanes take a library's loop while passes have the loop around it. | They stop at once if passes have the next items. |
| **A pass that ends with an error drops no guess.** | If the script meets that error too, its end drops them. |

## Figures

Call times from the first request to the last answer, at the mock. Calls took 2 s, but 1 s for "Wide alone", where CPU so counts
double. One run each, on a machine whose load was 50 to 190. It stalled for seconds at times, and such runs were up to
three times as long as these. Printed output was equal to Python's. A second figure is from a later run.

| Program | Chain | Before | Wide alone | All |
|---|---|---|---|---|
| A console script, 16 calls | 1 | 3.1 | 2.4 | 1.9, 1.3 |
| LangChain's map-reduce | 2 | 4.5 | 3.7 | 2.5, 2.4 |
| `llm embed-multi` | 1 | 4.4 | 4.4 | 3.2, 2.3 |
| The same by `-m` | 1 | 2.4, and 10 extra calls | | 1.4, and none |
| langextract | 1 | 3.5 | 2.6 | 3.3, 2.3 |
| PySubtrans | 1 | 3.5 | | 3.0, 2.3 |
| bilingual_book_maker | 3 | 17.7, and 4 extra calls | | 4.4, and none |
| Ours: 20 answers of yes or no | 1 | 4.4 | | 1.8, 1.3 |
| Ours: ten items of two steps | 2 | 5.3 | 3.3 | 2.5, 2.2 |
| Ours: three stages of seven items | 3 | 10.7 | 8.2 | 4.4, 4.0 |
| Ours: three documents, each a library's loop of seven | 1 | 7.4 | | 2.6 |
| Ours: a search that ends at its third item |  | 4 to 8 extra calls | 8 | 8 |

langextract gains no round by the early start. It asks for JSON with no schema, so that sweep stays narrow, where one from a sample opens wide.

**The cost:** a loop with no way out, whose prompts change with answers in a way that neither stand-in brings about, can waste one wide
round. Its run then gets no more lanes. A chain in a library is forked once or twice more.

## What failed, and wrong guesses

- **Imports do not delay the first guess.** A snapshot joins after about 0.06 s, and the first guess is out after 0.12 to 0.2 s. autoevals,
  instructor and scikit-llm took 1.1 to 1.3 call times at `e5b1c4a` and after it, and up to 1.7 beside other work.
- **No case was found in which lanes took a loop from better passes.** The one loss of that kind was `llm` by `-m`: the second pass ended with
  an error of SQLite's, so 15 calls in flight were dropped and sent again. The cause of haystack's loss is still not known.
- **A lane ran away.** In a loop that puts the accepted items into each prompt, it went through all later items with its own list: 19 extra
  calls on 20. A lane that is back at its first place now goes on only if it quotes its answer, which left 2.
- **A fork that was meant for the next request was made in the wait for the last,** and found its temporary files gone. The agent now names the call.
- **[Lanes that settle the doubts of passes](lanes-settle-doubts.patch)** took MMLU-Pro's script from 3.4 call times to 2.1. But three of six workloads
  then forked for nothing, and its test was not steady. Not taken.

A chain that a pass sees link by link now gets lanes only at its last call. One of 12 calls with a few POSTs had five sweeps, and took 1.22 s of a runner's CPU. It takes 0.60 s.
Trusting a pass that no call follows failed: one that cannot run a library says the same, and that loop went in order.

Not built: a fan-out inside a lane, and an early fork for asynchronous clients, whose requests wait on another thread.

## `explain`

Before these changes it gave 12 causes for late calls other than the first, on nine of these programs. The model that made the changes
judged them from traces and from the order of requests. Three were right. Five blamed the library's loop, and did not say what had held
lanes back. Four were wrong, such as a changed request, or a pass still at work for a call that needed all earlier answers.
