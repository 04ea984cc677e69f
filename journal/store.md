# The store: using PostgreSQL without believing it

The starting evidence chose PostgreSQL with quorum commit: 3.3 / 43 ms (p50 / p99) at 10,000 appends a second, where
etcd reached 303 / 1,199 ms and NATS 12 / 140 ms, and it gives the queue and fencing in one transaction. We did not
measure the rivals again. This entry is about how the gateway talks to it.

Figures are from one 32-core machine shared with other work (load average 25 to 60), PostgreSQL 15 with one
synchronous standby, one run each unless two are shown.

## One rule in place of a list of traps

Two traps were known: a cancelled commit succeeds with a warning, and a timed-out write is readable before it is
replicated. The first plan was a rule for each: retry on the warning, and read only after a takeover.

Writing the retry showed a third. It is `INSERT ... ON CONFLICT DO NOTHING`, so it finds the first try's rows and may
write nothing, and PostgreSQL waits for no replica on a commit that wrote nothing. The retry would confirm exactly the
write that was in doubt. Reads of output and of a run's state have the same hole, and no takeover comes before those.

So nothing is believed until a commit that writes to the log has followed it on the same connection.
`pg_logical_emit_message` is that write: it needs no table, so there is no row to contend for or vacuum. The same rule
finds the primary, since a cut-off one says that it is writable but cannot pass a barrier.
`tests/protocol/test_postgres.py` springs each trap on real servers.

## Where the barrier goes, and batching

Four processes offered 10,000 rows of 4 KB a second to `PostgresStore.write` for 8 s, two connections each, with fencing.

| | Rows a second | p50 | p99 |
|---|---|---|---|
| A transaction for each row | 1,640 | 3,112 ms | 6,632 ms |
| Batched, the barrier as a second statement | 9,978, 9,984 | 39, 54 ms | 220, 235 ms |
| Batched, the barrier inside the statement | 9,990, 9,995 | 22, 17 ms | 112, 226 ms |

Saves, beats and submits call it inside. All else uses the second statement, which cannot be forgotten. The target
of 50 ms at p99 was not met on this loaded machine, and has to be measured on a quiet one.

One, two and four write connections added 22 / 150, 18 / 74 and 79 / 361 ms to a call at 800 calls a second. The
machine's other load moved such figures by as much, so this settles little. We kept two, so that one large result does not hold up every run.

## Single statements

`idle_in_transaction_session_timeout` would bound how long a paused gateway blocks a takeover, but any bound is time in
which no other gateway can grow its share. With the logic in `schema.sql`, no transaction waits on its client. The driver
answers a cancellation by asking the server to stop, which waits on a server that may be frozen, so deadlines shut the
socket down instead.

## The gateway's CPU

A profile at saturation was flat, apart from constructors that should cost nothing. That was the garbage collector.

- Wrong guess: we had raised the young threshold to 50,000 to collect less often. Each collection then took 114 to 277 ms.
- It freed about 30,000 objects each time, so there was a cycle. A draft's waiter referred to the draft, and kept every
  saved row alive. With that broken, and thresholds of (2000, 5, 1000), the p99 added to a call was 74 ms, against 212 ms
  with the large threshold and 660 ms with Python's own (the machine's load was rising, so trust only the direction).
- Counting the room on 1,000 runners for each submit took 5%. It now stops at what is asked for.

What remains is about 650 µs a call, spread over the HTTP exchange, packing, compression and the driver. The primary
uses 100 to 130 µs a call when batches are full, so gateways saturate long before it does.

## Traps that a gateway guards against

A gateway tries all replicas at once, and uses the one that can commit, with up to 11 connections. It believes nothing, not even
a read, until a *barrier* has followed: a commit that writes to the log, and so waits for a replica.

| Trap | What happens |
|---|---|
| A commit's wait is cancelled, and it succeeds with a warning | The statement is repeated |
| A row is readable, or found by a retry, before it is replicated | The barrier waits |
| An old primary is cut off, and still answers | Its barriers never return. The gateway leaves it once another server commits |
| A connection string, role or proxy sets `synchronous_commit` | Each barrier sets it to `on` again |
| `synchronous_standby_names` is empty, `max_wal_senders` is 0, or `fsync` is off | At start the gateway stops with the remedy. Later, writes wait |
| A gateway is paused in a transaction | Each transaction is one statement. A takeover ends any session left in mid-send |
| A full disk, or a failover | Every statement is repeated until it works. Rows are written once, so repeats do no harm |
| A write that no server would take | Its run fails, and can be resumed. The other runs in that write are saved |

Many runs' writes share a transaction, which locks each run and checks its epoch. A gateway has up to three under way, and
starts about 200 a second. Rows that nobody waits for are held for up to 0.1 s, and never saved later than a result or intent
that follows them.
