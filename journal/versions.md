# Releases that meet

Nodes exchanged no version, an unknown message closed the connection, and the tables could not change.

## Messages

| Option | Verdict |
|---|---|
| Refuse any other release | Every upgrade would stop the cluster. |
| Name each field, as Protocol Buffers do | Larger and slower messages, and the stored records are by position already. |
| **Add only at the end, skip unknown kinds, and agree on a protocol number** | Taken. A test pins the fields, so a change that breaks the rule fails before it is released. |

The number rises only when a sender must know that its peer understands something. An API argument that a gateway does not know is refused rather
than dropped, since it could be the filter of a bulk cancel. So gateways are upgraded before clients.

The first step cannot roll: the first release drops a connection on any new message, and its gateways would misread the new rows. We did not build a
mode that speaks its protocol, which would have had to turn off most of what is new.

## Tables

Migrations are numbered SQL files, sent as one statement, because a gateway that is paused must hold no lock. Alembic and its like hold a transaction open across
round trips, and know nothing of the barrier. The store keeps two numbers: how many steps it has had, and how many a gateway must know. A step that raises the
second refuses to run while another gateway has a session. One that is only cut off has none, so it is marked dead, which fences its runs. The first release reads the
version only at its start, so the step also renames the function that it beats with.

A reader of an old local record migrates a copy in memory. Changing the file would renew its time of last use, and an older release may still be running that run.

## The real upgrade

Twelve workloads, three times each, on two gateways and two runners of `87f758e`. With 11 runs finished and 25 running, the gateways and then the runners were replaced.
A new gateway beside an old one, and each client against the other release, were refused with the remedy. Runs stood still for 11 s. All 36 gave plain Python's output and side
effects. The first try found that `cluster restart` waited for the old runners to be ready, which they could never be.

## A connection string

`options=` replaced our own, `synchronous_commit` among them. Merging the two strings would have mended that case, and left a proxy that drops `options`, and a pooler's
`RESET`. So the barrier sets it within the transaction whose commit it is about. Reading PostgreSQL's condition for waiting showed one more way to wait for nobody: `max_wal_senders = 0`.

## Restoring

A plain `pg_restore` works, and then every unfinished run resumes from a record that lacks what it did after the backup, and repeats those side effects. That is why restoring
is a command, which parks them in the same transaction.

## A rolling upgrade from 86da5a3f

Two loads ran from clients of that release while every node was replaced in turn. In the first, of 214 runs with two teams and a budget, none was lost, repeated, parked or wrong, and
[one bug](bugs/upgraded_gateway_refuses_http_api.md) showed. The second gave each old runner one second to stop. Of its 102 runs, one parked at a printed stream that died with its runner, and the
rest were right. They still were after the replicas' disks had been emptied, and restored from that release's backup and the archive.
