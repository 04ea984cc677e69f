# What a row's lock guarded on another server was not checked

- **Found by:** A model that tested the connectors
- **How it showed:** A script read a counter by a command under `select ... for update`, and its resume wrote the old value back.
- **Cause:** Only advisory locks parked on such reads, so as to spare the workers of job queues.
- **Fix:** A row's lock does too, unless it was taken with `skip locked`. Asking PostgreSQL who had locked the row since, by
  `xmax`, was considered: the redo itself overwrites that, a savepoint turns it into another kind of id, and it takes two scans of
  the table. An unmarked `POST` still does not count as a read, since every side effect under a lock would then park.
- **Test:** `tests/script/test_databases.py`: what a lost lock guarded elsewhere, and a worker that ran a command under its claim.
- **Cost:** A new park, if a script is killed in a transaction that has locked rows and then made a lookup, run a command or used
  another client.
