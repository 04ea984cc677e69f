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
