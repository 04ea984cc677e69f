# The round that a library's loop loses at its start

These rules are not in the product, but in [set-aside.patch](set-aside.patch).

## Where the time went

The nine public jobs that can be installed ran unchanged at `86da5a3`, under `--prefetch models`, with calls of 1 s. They had been read before, so they
say nothing of unread programs. Best is the time with an instant model, plus the longest chain of calls. The span runs from the first request to the
last answer. Each figure is one run, in seconds, three at a time on four cores of a shared machine. All output equalled Python's.

| Program | Best | Time | Span | Cause |
|---|---|---|---|---|
| LlamaIndex's summary | 6.3 | 6.4 | 2.3 | |
| `lm_eval` by `-m` | 11.0 | 11.5 | 1.4 | |
| mini-swe-agent, a chain | 12.1 | 13.3 | 8.6 | Passes sent 3 of its 8 requests twice, probably as a retry. Not mended. |
| `llm embed-multi` by `-m` | 3.2 | 3.6 | 1.5 | |
| LangChain's map-reduce | 4.8 | 5.6 | 2.8 | The fixed cost of lanes. |
| `llm embed-multi` | 3.3 | 4.6 | 2.6 | Its `while True` over batches opened with four items. |
| `lm_eval` | 9.9 | 14.5 | 3.9 | Lanes waited two calls for a first pass that never reported. |
| DSPy's `Evaluate`; `BootstrapFewShot` | 1.9; 1.9 | 21.6; 17.5 | 20.4; 16.4 | Lanes start no call whose answer is stored. |

Of ten small library loops of our own, four also lost a round or more at their start. That was the commonest cause, and it had three sources.

## The rules

| Rule | Program | Span before | With that rule |
|---|---|---|---|
| **A way out counts only if an answer can bear on it.** Answers are followed through the loop's variables. | A `while` with a counter; one over batches | 2.4; 2.5 | 1.5; 1.5 |
| | `llm embed-multi` | 2.6 | 1.7 |
| **Lanes wait 0.4 s for a first pass,** if that has started no call. | `lm_eval` | 3.9, 4.1 | 2.2 |
| **A task forks while it awaits its first answer.** The thread that carries its request wakes it. | A loop over `AsyncOpenAI` | 2.4 | 1.5 |

Each of these programs meets one rule only, and none sent an extra call. A loop that the first rule misjudges, as through an alias that
a callee changes, can waste one round of 32 calls. That is within the limit of 48.

Two later rounds took turns with `86da5a3` while tests and the twelve workloads filled the same cores. Spans were 2.4 to 7.4 s before and 3.4 to 6.4 s after,
so no gain was shown without spare cores. In the last turn, as that load ended, they were 1.6 to 2.4 s, with aiohttp and LangChain's `ainvoke` among them.
The workloads got 3.74x under that load, with no wrong answer and 9% extra model time, but 33% on extract_heavy.
Three copies of that on two cores wasted 11% to 24% before these rules, and 5% to 14% with them.

## What failed, and wrong guesses

- Following variables did nothing for `llm`, whose batch goes through a method. A loop that fetches its item first, and ends if there is none, now counts as a `for`.
- The first version took `for answer in each(): if answer: break` for a loop that no answer ends. An existing test caught that.
- aiohttp's requests each have a task, so all seemed to come from one place, with no loop around it. The main task's frames now count as part of the stack.
- A script that calls `int` on an answer still rejects both made-up ones, and spans 3.2 s.

## The limits behind the aims that are still missed

| Aim | Measured limit |
|---|---|
| Nine programs in ten within 80% of their best | Lanes send their first call 0.35 s into the first wait, and then one every 0.015 to 0.03 s, most of it for the lane's fork. That is 0.6 to 0.9 s for 20 items, so a program whose best is under about 3 s misses. With threads and a heap of 220 MB, the fork took 0.2 s more. |
| 4x on public programs | DSPy could gain 9x to 11x, and gains nothing. A stored answer may be asked for only with no undecided branch before it, which two forks that agree do not prove. That promise was kept. |
| 35x on a first run of 200 calls | It got 18.8x, of an ideal 37.8x. [The allowance of 48 guesses](program-order.md) bounds what a script that dies early wastes. |
| 5.7x on the twelve workloads | These rules concern lanes, which [the workloads do not use](lanes.md). The same allowance [holds back deep_research](program-order.md). |
| At most 5% slower for 14,000 small reads | In three pairs on busy cores, `resolve` took 0.44 to 0.56 s of CPU under Python and 0.67 to 0.80 s here. Reading took 0.14 to 0.18 s, and 0.22 to 0.28 s. That is about 2.5 µs for the wrapper of each `lstat`. Without it, a link that leaves the installed folders would go unrecorded. Start-up alone is 3% of such a script. |

Route marks still do not reach child interpreters: 9.2 s, where 1.7 s would do. A child's calls need a place in the trail and the quota, and that was not attempted.
