# Statements that a resume makes again

A crash rolls back an open transaction and ends a connection's temporary tables, so a resume makes those statements again. It always
compared what the script had been shown. What a statement read or stored unseen was judged by its words, which missed a `do` block,
a default, a view, and every commit by another program.

The rule is now that such a statement is made again only if the database shows that it has the same rows to work on, and it reaches no clock.
Otherwise the run parks, and `settle --not-done` goes on. Chance needs no rule: a random value that the script saw is compared, and one that it
did not see is as good as any other.

| Case | What proves it |
|---|---|
| SQLite's temporary tables | A program, by `explain`, that reads no file and calls only SQLite's pure functions. Otherwise a digest of their rows that the live run noted. |
| SQLite's open transaction, and reads that were not saved | The stamps of the files, which the script's own commits and closes keep up to date. The clock is set back. |
| A copy or a cursor in PostgreSQL | No row in its tables is newer than a snapshot that the live run noted, and their counts of deletions are the same. |
| An update or a deletion in PostgreSQL | The rows that are newer than that snapshot are all still there after it has been made again. |
| MySQL | Nothing, so a copy, an update or a deletion always parks. |

| Option | Outcome |
|---|---|
| Park at every reopened cursor or update of PostgreSQL's | Not built. Loops over a cursor, and workers on one shared table, resume rightly today. |
| Ask whether the server has committed anything at all | Not built. A busy server always has, and so does an idle one that analyzes a table. |
| Count or digest the tables in the live run | Not built. It scans them inside the script's transaction, where an error or a lock would change a run that never crashes. |
| Trust the count of deletions at once | A session reports it up to 10 s late. The resume now waits for that, if any session has worked since the snapshot, and parks if one stays in a transaction. |

## Parks

| Scripts | Before | After |
|---|---|---|
| The 47 in `benchmarks/resume` that use a database, Redis, mail or `logging`, killed locally | 13 | 13, the same ones |
| 21 short scripts for PostgreSQL, MariaDB and Redis, killed at every model call | 3 | 4: an open transaction had filled a column's `default now()` |
