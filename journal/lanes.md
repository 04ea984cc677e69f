# Lanes: loops that the interpreter does not enter

## The problem

Public programs keep their loops in libraries. A pass runs a library natively, and stops at its first request with no answer.
LangChain's map-reduce, `llm embed-multi` and DSPy's `Evaluate` gained nothing, and `lm_eval` was slower than under Python.
The limit for each is its time with an instant model, plus its longest chain of calls.

## Options

| Option | Result |
|---|---|
| Interpret more of the library. [entry-points.patch](entry-points.patch) adopts the package behind a console script. | `lm_eval`'s calls span 1.9 s, against 5.0 s with lanes. But `llm embed-multi` sent 19, 5 and 12 extra calls on 16 (and none in a fourth run), where lanes sent none. The cause was not traced. Not taken. |
| Native forks that leave an iteration by editing frames and exception tables. | An earlier prototype took DSPy from 22 s to 3.2 s. It ran on Python 3.11 alone, and missed `map`, `sorted`, recursion and event loops. |
| Native forks that go on with stand-in answers. | Taken. It touches no frame, and its first 19 tests passed on Python 3.11 to 3.15 with no code for any one of them. |

A stand-in is an earlier answer, so the first item runs in order. With the first round of four, a loop takes two or three call
times more than its limit. Two forks get different stand-ins, and only a request that both make is sent. So a chain wastes no call.

## Figures

Seconds, one run each, on five cores of a machine that others loaded heavily. Outputs were equal to Python's.
"Before" is the release `e5b1c4a`, measured earlier on three busy cores. Other changes since then also shortened `lm_eval`'s start.

| Program | Before | With lanes | Limit | Extra calls |
|---|---|---|---|---|
| A console script's loop, 16 calls of 0.5 s | 9.6 | 2.7 | 1.3 | 0 |
| Three library loops: with `break`, over objects, called by another library | 9.6 to 9.9 | 2.4 to 2.5 | 1.2 to 1.5 | 0 |
| LangChain's map-reduce, calls of 1 s | 20.8 | 6.9 | 5.7 | 0 |
| `llm embed-multi` | 18.9 | 6.5 to 8.5 | 4.7 | 0 |
| `lm_eval` | 46.9 | 13.1 to 18.6 | 12.7 | 0 |
| DSPy's `Evaluate`; `BootstrapFewShot` | 22.1; 17.8 | 21.9; 18.1 | 2.4; 2.8 | 0 |
| The same, with `harmless=store` | | 4.2; 4.4 | 2.4; 2.8 | 0 |
| tau-bench, 8 tasks | 42 and 52, with lanes off | 29, 36, 37 and 48 | 17.5 | 0 to 6 on 65 |

Under the worst load `llm embed-multi` once took 14.4 s. DSPy uses the Responses API, which stores each answer. Such a call starts
early only if no undecided branch lies before it. Lanes cannot prove that, and DSPy's loops do have a `break`.

The twelve workloads ran at 5.14x with 6% extra model time, and none of them started a lane. A chain of 16 calls in a library is
forked four times, since each failure doubles the calls until the next try.

## What failed, and wrong guesses

- **No rule of adoption became needless.** Without the rule for plain library loops, the calls of LlamaIndex's summary span 5.2 s
  and not 2.5 s, and a plain loop takes 3.4 s and not 1.7 s. Passes also start stored calls and closed functions. The rule stays.
- **Choosing a sample by shared words** gave a judge's prompt a solver's answer, since both quote the same text. Requests from one
  place begin and end alike, so that is compared now.
- **An agent's episode never ended** on stand-ins from its middle. The answer before a request that is smaller than the last two
  probably ended one, and is used when a fork goes on for long. With a longer reach, that took tau-bench from 49 s to 29 s.
- **Unaltered stand-ins replayed the script's own steps.** Both forks agreed, and a chain of 16 sent 7 extra calls. A request that
  the script has made just once, or that quotes such a stand-in, is now passed over.
- **Lanes went on past their loop,** and sent lookups that the script spaces out with `select`. An item now begins only on a line
  that the script has called from, and a fork that has blocked counts that as a wait.

## Still slow

[Later work](first-rounds.md) shortened the first rounds.

| Case | Seconds | Why |
|---|---|---|
| Ten items of two calls | 8.1, for 20 calls of 1 s | The first two items run in order, to get a sample for each place. |
| Twelve episodes of unknown length | 13.9, for 29 calls | No stand-in ends an episode until the script has ended one. |
| A loop that parses the answer to an unmarked request | no gain | That answer is made up, and the fork fails on it. Samples could serve there too. |

A lane makes its own calls one after another, so a fan-out that follows from its answer is not overlapped.
