# Guessing past a slow call

## The problem
I traced the longest path of the 20 slowest scripts in `benchmarks/fresh`. In about half, one call of a stage ran three
or four times as long as the median, and the next stage waited for it though it hardly mattered: a data frame filter, an
SQL query or a top three stood between them. The interpreter can step past an unknown value, but pandas and SQLite cannot.

## Options
| Option | Verdict |
|---|---|
| A model for each operation, as `sorted` and `heapq` have | Not taken further. Each has its own made-up odds, and pandas alone has hundreds. |
| Give a missing result several values within one pass | Not built. All worlds share one heap, and a database cannot hold a row for some of them. |
| Fork four passes at once | Not built. A fork loses what it learns, so each would build its requests again. |
| **Further passes in idle time, with other calls' results for the missing ones** | Chosen. It needs no model of any library. |

A call that quotes a stand-in is nonsense, and must not start. Tracking where text goes would need models again. Instead
no result stands in in two trials of a round, so such a call is found once, and only calls found twice count.

## Figures
The 24 scripts of batches 1 to 5 that have such a barrier or wait on labels. Scale 0.25, one run for each of two seeds, six
scripts at once on four shared cores. Shares of ideal are capped at 100%.

| | Of ideal | Extra model time | CPU seconds |
|---|---|---|---|
| No trials | 61%, 62% | 13%, 13% | 55, 52 |
| **Trials** | **66%, 66%** | **20%, 18%** | 81, 82 |
| Trials that also correct the odds of ordinary guesses | 65%, 64% | 19%, 19% | 77, 76 |

expense_ledger went from 62% and 50% to 89% and 66%, and rank_grants from 49% and 43% to 69% and 68%. A third of the
scripts gained nothing. The third row averaged a doubtful call's odds with the share of trials that found it. It was no
better, and was dropped.

Over batches 1 to 3, a call that two trials found was needed in 38% of 93 cases, three in 67% of 76, and four in 74% of 69.
Those are the odds in use, rounded.

## Wrong guesses
- That a copy of another result is a fair stand-in. slogan_cup keeps its results as the keys of a dict, so every trial
  lost the same number of entries, and all four agreed on the wrong pairings: 47% of ideal, from 70%. A stand-in's prose
  is now altered. Labels and numbers are not.
- That trials could share the credit of ordinary passes. Those rest 150 times as long once it is spent, so trials have
  their own.
- That what a trial learns is as good as what a pass learns. A skipped function relies on later passes only knowing
  more, so trials read that table and never add to it.

## Left
A straggler whose own label goes into the next prompt still costs its whole time. With four even labels, starting the right
call early means starting all four.

## Half the budget
`4c15290` lets a trial borrow a parsed value and skip a call that quotes a stand-in, and cut the budget from 2% to 1%. On
the twelve workloads that halved the CPU of trials ([cpu.md](cpu.md)). It also slowed tree_of_thought, which gains most
from them: 21.88, 21.87 and 21.82 s, against 21.46, 20.31 and 20.75 s at `259c3d5`. Those are geometric means over 12 seeds
from the outside harness, in turn on a quiet machine. screening took 13.49, 13.11 and 13.18 s, against 14.03, 13.71 and 13.67 s.

The obvious cure was more budget where trials pay. tree_of_thought on the outside harness, 20 seeds, one run each, nine at once
on four cores of a busy machine:

| | Seconds | Against the first row, with standard error | Calls | CPU of trials |
|---|---|---|---|---|
| `259c3d5` | 19.94 | | 1,730 | 41 s |
| `8099004` | 20.38 | +2.2% ± 1.4 | 1,678 | 30 s |
| **`ba83536`: a wrapper takes a prompt's few cases one by one** | 18.63 | -6.8% ± 2.2 | 1,742 | 29 s |
| The same, with a budget of 4% once a hunch has come true | 18.33 | -8.4% ± 2.8 | 1,887 | 40 s |

So a change that was meant to save CPU won the time back, and the larger budget was dropped. On the project's own simulator
the differences were within the noise: over 30 tasks, -1.3% ± 1.6 for the third row and -2.1% ± 2.1 for the fourth, with
21% and 23% extra model time. An earlier 24 tasks had favoured a flat budget of 2% or 4%, at -9% and -10% ± 4 against
-3% ± 5. On the 30, the flat 2% gave -2.0% ± 1.9.

## Retries
With 5% of calls failing, react_chain once took 62% extra model time through a cluster. `ecbb9b0` fixed two causes. Failures
stood in, so trials agreed on every retry of the awaited call. And a pass that recalled a tool's first request gave its retry
a new key.

Twenty runs at once for each commit, through `submit --wait`, with truly random answers and a quota that is not cancellable.
All 60 answers were right.

| | Extra model time | The worst run |
|---|---|---|
| The commit before | 8.8% | 22% |
| `ecbb9b0` | 1.3% | 3% |
| `8099004` | 1.3% | 4% |

The 62% itself did not come again, so this is a cause, and not proved to be that one.
