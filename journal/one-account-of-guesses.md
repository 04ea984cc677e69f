# One account of guesses

Ten scripts got a failure that only guesses had caused. Each path had its own memory of guesses: a quota's, a host's, a run's or none.
Now `quota/footprint.py` keeps one for each host and quota, and `gateway/blame.py` judges refusals, timeouts and cuts against both.
`Host` still counts guesses by itself for a read's timeout, since that also sizes its limit. The other options below were reasoned about, and not built.

| Question | Chosen | Not chosen |
|---|---|---|
| A side effect is late beside guesses | Wait, and park only after ten timeouts | To park at once would stop every script that has a short timeout on its model's host. |
| A side effect is refused | Its SDK may retry, or the run parks | The gateway could send it again, but a 429 may come from a service behind one that has acted. |
| Which equal request is a retry | One from the same frame of a library | A sleep in between proves nothing, since votes are paced too. Nor does being in one tool. |
| A guess was hung up on | It counts for twice the longest call of its kind, or until a later call is answered | To drain all guesses would show their ends, and pay for all their tokens. |
| A gateway is gone | The others take its guesses over | To keep its row for a minute would change what `ps` and the shares see. |
| A local run resumes | A file of hosts and times | The timeline lacks hosts, and the guesses in flight at a kill. |

Of the ten scripts, four now give Python's result and six park. None parked before.

## What is left

- A failure that does not look like load, such as a page with status 200, cannot be told from an answer.
- A library that itself loops over equal side effects and skips failures would pass for retrying.
- Separate `lookahead run` commands do not know of each other's guesses, and a worker process's failures are not judged.

## A side effect's bare 500, or its lost connection

Take two servers. One fails a request if it has too many, and the other fails its first order whatever else it has. With guesses beside that order, both send the same bytes.
Under Python the first succeeds and the second fails. So any rule gives a wrong answer at the first or parks at the second, unless no guess is ever beside a side effect, which
would make a needed call wait for guesses.

[A patch](park-at-any-failure.patch) parks. A script that searches and orders, and tries a failed order again, then parked in 3 of 3 runs at the second server. Without the patch it gave
Python's output in all three. On a busy cluster some run nearly always has a guess at a shared server, so each such failure there would need an operator, and promise 2 says that the script gets it. The patch was left out.

Both this and the page with status 200 were taken up again: see busy-pages.md and blame-on-evidence.md.
