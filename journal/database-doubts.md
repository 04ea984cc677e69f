# Databases: doubts in place of a model of each case

Eleven known issues had databases give a wrong answer, lose a row or repeat one with no park. Each had an expected failure
that showed it. Earlier fixes had modelled such cases one at a time, and each model had holes of its own.

## The script's code inside a statement

Replay leaves a statement out, and with it any converter, aggregate or listener that the driver would have run.

| Option | Result |
|---|---|
| Record each call of such code, and make it again | It was built for SQLite's functions, trace callback and authorizer. Every further kind needs its own replay. |
| A profile hook during each statement | Not built. It would cost every statement, and from Python 3.12 on it instruments all running code anew. |
| Judge the code by its bytecode | An aggregate always stores to `self`, so it would always be doubted. |
| Compare what the code can reach, before and after | Chosen. It reuses the look that tools get, and costs nothing where no code was handed over. |

Code among a statement's arguments is found while they are pickled for their digest, so that takes no second pass. The replay of
listeners is deleted. That of SQLite's scalar functions stays: they may call models, and a replay that lacked those steps could
not be settled. A first version took `pathlib` for a module that acts, and parked a converter that only built a `Path`. It now goes by
the names of the methods.

## Rows committed at Ctrl-C

The plan was a doubt for any commit after a signal. That would have parked every script with `finally: db.commit()`. The copy that takes
back a clean-up's own rows already undoes the whole transaction, so it is now made for every commit of the main thread after a signal.
Those resumes are right, and unaided. Only a commit that cannot be taken back gets the doubt. So `images.py` stays, which snapshots of a
cluster run's folder and version 1 records need too. After a fatal exception such a commit stands, as before. A resumed script that
then discards the transaction parks at its `rollback`, `rollback to` or `close`, but not if it just drops the connection.

## The clock in an open SQLite transaction

A doubt would have parked every table with `default current_timestamp`. The redo already stores a time from within the first statement's span,
and the wrong answers came from two tolerances for rows that differed. Those are deleted. Rows must now be equal, or the run parks.

## Locks and snapshots

A lost lock now parks after any request, and also with `skip locked`. The first version counted unmarked calls of models too, and parked
a corpus script that held an advisory lock around such calls, so known model routes are exempt. The search for MySQL tables that had changed
is deleted, since the server keeps those times in whole seconds. A transaction that has done anything but call models parks at its next read.

## A query loop that the crash cut short

Reading all rows ahead would change what a loop sees of its own connection's writes. Running the query twice for a digest would make
`fetchone` on a large table slow. So the files' state is saved as a loop begins and after each own commit, and any other change parks. That costs a
needless park when a write-ahead log is folded in between the attempts, as by a clean exit at Ctrl-C.

## Rows from an iterator

The plan was to begin the step first, and to doubt any row that makes a step. But `executemany(sql, ((x, ask(x)) for x in items))` is ordinary.
Nothing is committed until the statement ends, so it becomes a step only then, and such scripts resume unaided. Microseconds a row, in
three alternating runs of 10,000 rows from a generator, on loopback and a heavily loaded machine:

| | Python | Before | First version | Now |
|---|---|---|---|---|
| psycopg2 | 87 to 96 | 444 to 462 | 204 to 249 | 97 to 114 |
| psycopg 3 | 13 to 16 | 14 to 20 | 44 to 52 | 17 to 19 |

The first version entered two context managers and pickled for each row. Now it switches a scope, and marshals plain rows.

A gRPC upload is a side effect from its first message, so its step begins first, and each draw is a piece of it. The iterator runs on the calling thread, where
what it does is recorded in order. So a call that fails while the iterator waits is reported only when that wait ends. A thread of its own would end that, and
would make every such script a threaded one.

## Leads

A raw `ROLLBACK` or `COMMIT` inside psycopg's `transaction()` resumed right at all of 32 combinations of mode, ending and crash point. `vacuum into` from a database in
memory brought back a copy that the script had removed, and now has a doubt.

For sqlite3's warnings, a function that passes for the script's frame was rejected: a Ctrl-C in it would come between a statement and its note.

## Parks

Of the 32 database scripts in `benchmarks/resume`, killed locally, 9 parked before and 10 do now. The new one mails under a `skip locked` claim.
