# Sealing finished runs

## The problem

Every row of every kept run was in one table. Twenty runs of the realistic profile had 505 rows and 345 KB each, which is 9 TB for a
week at 160,000 an hour. Expiry deleted rows, at 16 to 20 runs a second where 44 are needed, and vacuum could not keep up either.

All figures are from `benchmarks/aged_store.py` with those twenty runs as templates. Two servers and all writers shared 4 cores of a
machine whose load was 30 to 100. Sizes and log are steady. Times are not: equal runs gave a p99 of 79, 168 and 819 ms.

## One object for a run

| Format | KB a run | ms to compress |
|---|---|---|
| The rows as they are | 229 | |
| zstd 6 over them. Most are deflated already, one by one. | 135 | 2.3 |
| Each row inflated first (1.9 MB), then zlib | 97 | 9.9 |
| The same with zstd 6 | 55.9 | 3.5 |
| And packed by column | 55.5 | 3.4 |
| **By column, zstd 3** | **56.7** | 1.4 |
| zstd 1; 15 | 60.7; 56.2 | 1.1; 65 |

Inflating is the whole gain, and columns gave nearly nothing. What is left is 30 KB of results and 18 KB of trail. In PostgreSQL an object takes 62 KB, as
slices of half a page. I chose those over TOAST, since the count that finds a zeroed page cannot see into TOAST. The run's own row adds 1.8 KB and its indexes.

## How the rows go

Loads of 90 s at 160,000 runs an hour, with expiry after 40 s. Saves alone write 20 MB of log a second.

| Design | Hot tables | Log once runs expire, MB a second |
|---|---|---|
| No sealing | 1.27 GB and growing | 32 to 53 |
| Sealing, with the rows deleted | 1.25 GB and growing; sealing fell behind | 37 to 62 |
| And shelves, which are truncated | Level at 0.5 GB | 26 to 41 |
| And rows marked as committed early | The same | 22 to 29 |

So sealing by itself made the log worse. The loads are too short for vacuum to have had a fair chance in the first two.

Shelves inherit from `records`. Declared partitions would need the shelf in the primary key, and so a rewrite of an existing table, and
gateways of 0.3.0 could not have gone on. A small store never leaves shelf 0.

I had not expected reading to cost log. After a checkpoint, sealing a run wrote 276 KB for its reads alone, since the first read of a row marks
it and so logs its page. The leader now reads each new page within about a second.

A table with children is planned as empty when it is, and a prepared plan then reads all of it. A test shows that such a plan outlives the table's
growth, so the leader analyzes a small shelf each time that it has grown fourfold.

## Rates

| A backlog, with six writers | Sealed a second | Expired a second |
|---|---|---|
| Into PostgreSQL | 148 | 1,808 |
| Into SeaweedFS | 171 | 1,528 |
| From shelf 0, as after an upgrade | 178 | 102, straight afterwards. I suspect the dead rows, and did not check. |

A run costs a gateway 11 ms, mostly to decrypt and inflate rows one by one, and the primary about 6. Four cores thus allow 235 a second, and the
target of 200 was not shown. One gateway could not do it, so all of them seal, each at about 40 a second.

Three later loads, with the machine's load over 140 and its disk saturated, had a p99 of 4, 23 and 38 s. In the one that I sampled, saves waited in
`DataFileFlush`, or for the lock to extend the shelf. `backend_flush_after` makes a save wait for a slow disk. I did not try without it.

## Search

On six million short rows, `list` took 1 to 4 ms and a rare word 8 to 20. A common word beside a rare one (`triage.py ticket4242`) took 150 ms, and grew
with the store, since a prefix search lists every match. The index is now asked only for words that fewer than half of the newest runs have: 13 ms.

A word that 600,000 runs have, all of them old, still takes 1 s, so about 5 s with 30 million. An index whose words begin with their run's quarter of
an hour would bound that. It would double the index, and is not built.

## What stays

- Parked, cancelled and failed runs, and those that passed a limit, stay as rows, so that a resume needs no bucket. A sealed run that a restore has parked is turned back into rows when it runs.
- An intent with no outcome stays as a row, or the store would refuse its late outcome.
- The runs' own rows are still deleted one by one.
- The log's archive is not in the bucket.
- The migration builds three indexes on `runs` under its lock: 10 s for six million short rows.

## On a machine of its own

`aged_store.py --writers 8 --aged 50000` ran on 32 cores with made-up records, three times with `backend_flush_after` and three without, in turn.
The load had `--seconds 45 --life 5 --seal 6 --keep 12`, which gave 9,400 to 9,700 saves a second. The backlog was 1,500 runs.

| | As shipped | Without that setting |
|---|---|---|
| A save's p99, ms | 32, 115, 44 | 159, 88, 42 |
| Runs sealed a second | 232, 152, 193 | 216, 165, 218 |
| Runs expired a second | 1,180, 864, 1,037 | 898, 811, 1,131 |

The host took cores away in each second run. Dropping the setting gained nothing, so it stays. With times this short, about two thirds of the runs expired before they were sealed.

## When objects go

A deleted run's objects go within seconds, and an expired one's within a fourteenth of `keep_runs_hours`. If two stores share a prefix, objects stay until both have let them go.
To free those of a store that is gone, delete its object in `holds/`, which the gateway's log names. On a small disk, a store node counts as short of room at a tenth of the disk, in place of 4 GB.
