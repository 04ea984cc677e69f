# Programs and scripts that the engineers had not read

A model that had not read the source chose 15 public programs, and wrote ten scripts with no marks. It did so while the work on lanes, the window
and the price of a core was beginning, and dropped none. They ran unchanged under `--prefetch models`, with calls of 1 s and no history.
"Best" is the time with an instant model, plus the longest chain of calls as that model counted it. Every output equalled Python's.

Each figure is one run, in seconds. The two commits did not take turns: the first had four cores of a busy machine, and the second a quieter one.

| Program | Plain | Best | `e5b1c4a` | `935febd` |
|---|---|---|---|---|
| ai-knowledge-graph | 18.5 | 5.4 | 18.3 | 10.3 |
| deepeval | 25.1 | 7.0 | 7.7 | 8.0 |
| gpt-po-translator | 22.3 | 2.4 | 4.2 | 4.2 |
| HaluEval | 20.5 | 1.3 | 3.9 | 4.1 |
| haystack | 21.9 | 2.6 | 3.6 | 5.8 |
| keybert | 22.9 | 4.0 | 5.2 | 5.3 |
| LongMemEval | 25.3 | 1.9 | 2.6 | 2.6 |
| markitdown | 20.2 | 2.9 | 20.9 | 5.9 |
| markpdfdown | 22.6 | 7.8 | 9.0 | 10.3 |
| RankGPT | 21.7 | 5.6 | 6.7 | 6.4 |
| smolagents | 17.2 | 16.8 | 17.4 | 17.8 |
| spacy-llm | 24.6 | 2.3 | 24.9 | 5.1 |
| synthetic-data-kit | 20.9 | 2.2 | 3.7 | 4.0 |
| textgrad | 20.7 | 8.7 | 10.1 | 10.8 |
| translation-agent | 20.2 | 4.9 | 14.8 | 9.5 |
| s01 | 29.1 | 3.1 | 3.3 | 3.2 |
| s02 | 21.4 | 2.3 | 2.3 | 2.5 |
| s03 | 24.5 | 3.1 | 3.7 | 3.5 |
| s04 | 26.6 | 7.1 | 7.1 | 7.6 |
| s05 | 22.3 | 1.2 | 1.5 | 9.8 |
| s06 | 23.1 | 3.1 | 3.3 | 3.3 |
| s07 | 24.0 | 4.5 | 5.1 | 5.5 |
| s08 | 19.3 | 4.3 | 4.5 | 4.4 |
| s09 | 17.0 | 17.0 | 17.4 | 17.4 |
| s10 | 20.5 | 3.5 | 6.1 | 6.2 |

| Geometric mean | Possible | `e5b1c4a` | `935febd` |
|---|---|---|---|
| Programs | 5.37x | 2.69x, and 2.79x in a second pass; 5 and 6 within 80% of best | 3.30x; 4 within 80% |
| Scripts | 5.90x | 5.18x and 5.31x; 11 extra calls | **4.24x**; 49 extra calls |

Three programs that gained nothing now gain 1.8x to 4.8x. haystack got slower, for a cause that was not traced.

One script, s05, accounts for nearly all of the scripts' loss. It was read to find out why, so it is no longer kept back. It posts a webhook on some
branches, and the mock takes webhooks at the model's own origin. By our reading, each such post begins a new [era](model-eras.md), which drops the guesses. It
was as slow at `39c4c3e`, before this speed work. A proxy that serves both would cost a user the same.

## The twelve workloads, for comparison

`speedup.py --no-twins --jobs 6` took turns with `e5b1c4a` on a machine of its own. No answer was wrong.

| Commit | Its runs | Those of `e5b1c4a` |
|---|---|---|
| `5263ddc` | 5.14x, 5.16x, 5.18x | 4.71x, 4.39x, 4.53x |
| `0525602`, after unmarked work was narrowed | 4.98x, 5.25x, 5.26x | 4.43x, 4.56x, 4.64x |
