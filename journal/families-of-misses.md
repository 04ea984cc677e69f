# Five small rules that gave loops their overlap back

A model that looked for lost overlap wrote one script for each, and found its cause. Figures are seconds from single runs, with model calls of 1 s.

| Script | Rule | Plain | Before | After | Best |
|---|---|---|---|---|---|
| A follow-up after a webhook | A follow-up to the run's own answer is a model call, and no lookup. Once that answer is deleted, a follow-up is a side effect, as before. | 19.5 | 15.5 | 5.0 | 4.3 |
| A follow-up after a new file | The same | 19.4 | 15.5 | 4.9 | 4.0 |
| Deleting each stored answer | That changes no model | 13.4 | 13.9 | 3.0 | 2.1 |
| A heavy helper that raises | A job's outcome is its value or its error, unless the sandbox may have caused that | 34.0 | 28.0 | 7.1 | 5.8 |
| A helper with a closure | A call owns its cells, so setting one is no change to an older object | 54.0 | 21.5 | 10.3 | 8.8 |
| An object that makes up attributes | The type is asked for `nbytes` first | 13.6 | 14.2 | 3.1 | 2.5 |

Each rule is the first that was tried. The deletions stay at 70% of the best, and were not looked into further.
