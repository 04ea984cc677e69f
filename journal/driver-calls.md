# Recording a driver's calls

## The problem

Inserts through psycopg outside a tool were made again on resume, and inserts in a transaction that was open at the
crash were lost while the later commit succeeded. Neither parked. A fence alone would park every such script.

## Where to cut

| Option | Verdict |
|---|---|
| Socket bytes | TLS and SCRAM draw new nonces, and libpq's bytes never pass through Python. An earlier trial resumed 14 of 30 clients this way, against 23 by calls. |
| One proxy object for any DB-API module | The smallest code, but the script would hold a proxy in runs that never crash. C helpers such as psycopg2's `register_type` and `quote_ident` refuse one. |
| Hollow objects on replay, filled in afterwards | Every attribute that a script or SQLAlchemy may read would have to be recorded, such as `adapters` and `pgconn`. |
| The library's own objects, with calls cut above the login (chosen) | Quoting, type adapters and settings run for real. Each library needs about 100 lines. |

The rules for transactions and sessions are written once, in `sql.py`, and the PEP 249 cursor once, in `cursors.py`. For
drivers in pure Python the cut is lower, under their cursors, so that all their interfaces come for free.

Replay logs in again to get those real objects. If the server is out of reach, a stand-in on loopback answers the login
alone, and the run parks only if it then needs that connection live.

## An open transaction

| Option | Result |
|---|---|
| Park | Safe, but psycopg opens a transaction by default, so nearly every such script would park. |
| Commit as the script goes | It changes what the script means. |
| Make its statements again, and compare (chosen) | The server has rolled them back, so nothing doubles. If a result differs, the work is undone again and the run parks. |

It follows that a statement inside a transaction is safe to repeat, and needs no saved intent. Only the commit waits for
a save, and only a crash during the commit leaves an unknown outcome.

A sequence does not roll back, so rows that are inserted again get later ids. My first version let that pass unless the
script had seen an id, but a later `select id` then printed other numbers than plain Python. Setting the sequence back
could hand out an id that another writer has used. So the run parks, and settling it accepts the new ids. If the script
has already used an id, as after `returning id`, it parks for good. A plain read that differs is accepted at `read committed`, where
it could have differed anyway. On MySQL, a table whose engine cannot roll back would get its rows twice, so a server
that has one parks instead.

## The published costs

| Call | Python, ms | lookahead, ms |
|---|---|---|
| A query for one row | 0.12 | 0.36 |
| A query for 100,000 rows | 91 | 123 |
| An insert in a transaction | 0.13 | 0.33 |
| An insert with autocommit | 0.14 | 0.90 |
| Redis `GET` | 0.15 | 0.28 |
| Redis `SET` | 0.14 | 0.75 |

These are medians of five alternating runs of `python benchmarks/drivers.py`, under `lookahead run` with servers on
loopback, on a 32-core virtual machine at a load of 17. On a cluster, a side effect also waits for the store twice.
psycopg2's `executemany` over an iterator makes a call for each row if it is in no transaction, or if drawing the first row makes a call.
Under an advisory lock, a commit is followed by the
earlier reads of the tables that it wrote: once, and then for up to 4% of the time. A `WATCH` also has the server hash its keys, by `EVAL`. Tracing adds about 50 µs to each system call of a replay.
