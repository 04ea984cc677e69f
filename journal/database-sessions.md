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
