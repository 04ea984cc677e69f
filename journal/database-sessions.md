# What a lost database session had

A resumed run has to rebuild the session that the crash ended. The first version guessed its state from a few words of each
statement, and took the rest as harmless. About twenty bugs came from that: see `bugs/`.

| Option | Outcome |
|---|---|
| Restore only listed forms, and park after any other function | Tried earlier. It closed 19 reproductions, 17 of them by parking, and parked two documented resumes. One `nextval` or `random()` made a run start afresh. |
| Ask the server for the session's state after each statement | Not built. It costs a round trip for each, changes what MySQL's `ROW_COUNT()` gives, and `pg_settings` does not show custom settings such as a tenant's. |
| Know the statement's own form, and follow its names through the server's catalog at the resume | Kept. It costs nothing without a crash. It closes all the reproductions, and both documented resumes still work. |

The rules:

- A statement of no known form, or server code that cannot be read or that builds SQL, may have left anything.
- Whatever was read under a lock is read again. A read may differ only if nothing protected it in the first place.
- Each such park has a key of its own, made from a step's number. So an operator answers one doubt, and a later crash asks anew.

Names are matched in every schema, since the search path is itself state. A trigger in one schema can so park a script that writes
a table of that name in another. The tests met that by accident.

What went wrong on the way:

- Reading the catalog through psycopg2 and then rolling back moved its transaction mark, which spoilt named cursors that replay
  had made. Our own statements now run in no transaction.
- Closing a dropped psycopg connection in its finalizer broke `connect().pgconn.exec_(...)`. It is now freed once nothing holds it.
- A hook for psycopg's pool, set while that package was half imported, raised, and the whole adapter was undone. It has its own.
- A DO block beside another statement, and a stable function that builds SQL, parked every resume. Each block is now read.
- A script that changes what it read under an advisory lock parks, where it used to resume. Forgetting a read once the script
  writes that table would bring the lost update back. So the reads are now made again after each commit: see
  [the bug](bugs/own-write-under-lock-parks.md).

## Each case at `a2847cd`

The server forgets a connection that dies. If the script goes on to use it, or it held a lock, the resumed run rebuilds it
on a new one. It first ends any session of an earlier attempt that the server still has, as after a power cut. A plain
write that PostgreSQL is still running is ended before the run parks on it. Let any other statement finish before you settle it. To learn
what the script's statements did, it reads the server's functions, views and triggers.

| At the crash | On resume |
|---|---|
| A transaction was open | Its statements are made again. If one gives another result, they are undone and the run parks. Only a query under no lock, before any write, at PostgreSQL's `read committed`, may differ, unless the transaction goes on to lock its table's rows or to write the `now()` that it used. |
| It had drawn ids from a sequence | The run parks, since the rows would get later ids. |
| It had done what a rollback does not undo: `setval`, `dblink`, a write to a MyISAM table | The run parks. `--done` makes the transaction again without those statements. |
| It had copied rows, as with `insert ... select`, and the script then made a side effect | The run parks, since the copy would see that. |
| It had a snapshot, as at `repeatable read` | The run parks at its next read, and after a side effect also at an update. With MySQL's default snapshot, only if the script has done more since than call models and use that connection. |
| It had the server read a file, as with `copy t from '/path'` | The run parks unless this machine has that file, unchanged. |
| The script has since registered a converter of arguments | The run parks, since the statements would use that. |
| It had a cursor on the server, or a write that ran a function or trigger | The run parks if the script has since committed a write to a table that these read. |
| MySQL's DDL was cut short in it, a tool that used it was settled as done, or the script made a side effect with that driver as Ctrl-C stopped it | The run parks to ask whether it was committed. |
| The session had constant settings or prepared statements | They are made again. |
| It held an advisory lock | That is taken again, and what was read under it is read again. The run parks if that differs, other than by the script's own commits on that connection, or was read in another way: on another connection, by a command, another client, or any request but a call of a model. |
| It held a lock from `for update` or the like, also with `skip locked` | The run parks if the script has since run a command, used another client, or made any request but a call of a model. |
| The script had read a file or looked at a path under an advisory lock or a row's lock | Once the lock is taken again, the run parks if someone else has changed, made or removed it. |
| It had a temporary table, a `LISTEN`, a computed variable, defaults that the script has since altered, or whatever a function or trigger may have set | The run parks when it next uses that connection. |
| It had an id or a parameter that `lastval()`, `LAST_INSERT_ID()` or `@_name_0` now asks for | The run parks. |
| A Redis pipeline was watching keys | They are watched again. The run parks if they or anything read since have changed, or if the script wrote meanwhile. |
| A mail session was open | It is opened again when the script next uses it. |

`lookahead settle RUN --not-done` accepts what such a park describes, and goes on with the new connection. It repeats no
committed write. A statement that now raises an error cannot be accepted: mend the cause, and resume. Committing and
unlocking before each slow call avoids most of these parks.

A server may have another address on a resume. But if replay gives a call to another server or database while the script still uses the
first, the run parks. That holds for an HTTP request's `Authorization` or API key too, but among the calls of threads and tasks only between equal ones.

Replay logs in to a database again if it can. It needs the server only for a connection that the script goes on to use.
