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

## The rest of those scripts

| Script | Rule | Plain | Before | After | Best |
|---|---|---|---|---|---|
| `DataFrame.apply` with a side effect in an earlier row | If redoing a library's loop does not come to the call in progress, the next pass gives the earlier items unknown values, and resumes at the item whose arguments the live frame holds. | 34.8 | 30.7 | 9.4 | 8.7 |

Redoing stays the first choice, since it gives the earlier items' real values. A library that needs a real value from its callback, as `numpy.apply_along_axis` does, still hides its later items.

Two scripts stay short of 80% of their best:

- **A lookup that always gets a 502.** Each of four is made again when the script reaches it, which takes 1 s in all. To hand over a guess's failure would close that. It was
  rejected: a server that fails at first and recovers would give the script an error that it would not get under Python.
- **Twenty chains of four calls in the Agents SDK** take 11.9 s, for a best of 7.8 s and 84.6 s in order. The allowance of 48 unconfirmed calls in a program's first run costs 0.9 s of that. Passes take
  4.2 s of CPU in one process, since each answer reruns its chain from the start.

Inspect, with 40 samples and ten connections, lost 0.6 to 1.4 s to one timer. Its server ticks ten times a second, and each tick beside a late call searched the heap for who could end the wait.
A library's task now keeps that verdict while it waits at the same place. What is left is spread out: two or three forks at 0.2 s each and the page faults after them, the notes on its SQLite buffer, and its clock readings.

## An unmarked gRPC call

`explain` said that the shadow was still at work, for ten calls in a row. It was true: a pass had called the script's open channel, whose descriptors it lacks, and spun until its limit of 10 s of CPU.
In a pass, such a call is now a side effect. Fifteen ratings behind three unmarked searches, with a loopback model that is not fixed, take 10.2 s for 13.9 s, and `explain` names the side effect.
They waste 10 calls for 4, since the second model call after each search opens another era.
