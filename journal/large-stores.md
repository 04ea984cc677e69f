# A store with 30 million runs

The changes to indexes and search are not in the product, but in [set-aside.patch](set-aside.patch).

The store was one PostgreSQL 15 server with the tables of 0.3.0, filled by SQL with short rows like those of `benchmarks/search.py`: about 20 GB, all in
the kernel's cache, with `fsync` off and words in clear. It had 4 cores of a shared machine, which also ran tests. The store's classes were timed, without HTTP.

## Migrating

The steps built five indexes on `runs` under their lock. `store.indexes` now builds them afterwards, concurrently. The steps took 0.06 s and the
indexes 87 s. Meanwhile a loop made 7,708 updates of a run's row, and the slowest took 37 ms. A new gateway waits for the indexes while the older ones serve.

## Search

At this size, every search that reached the index read the whole table instead, since the planner takes each prefix to match 2% of the rows.
A subquery now hides the words from it.

| | Before, ms | After, worst of 3 |
|---|---|---|
| `list`; the first page; the queue's counts | 7; 4; 5 | 6; 3; 4 |
| Cancelled runs, longest first | 273 | 230 |
| An id; a rare word; with a common one; no match | 9,947; 11,338; 11,078; 7,669 | 31; 75; 42; 45 |
| A word that the oldest 3 million runs have | Not finished | 10,582, once |

The last one misses the target of 0.5 s. With each run's time in `words`, which spares the join, its query took 1.3 s. That was not enough to be kept.

## Nearly full disks

A gateway cannot see a replica's disk, so the primary's node announces a shortage in the table `version`, for 15 s at a time. A run with 8 MB of packs in
PostgreSQL then gets no answer to further ones, and its runner sends them again. An error was rejected, since it would lose files. Shipped folders are not bounded.

## Not done: a start that reads less

A page can be zeroed with no change to its file's time or size, or to the log. So only reading it shows that, and a start that skipped old files
would let a damaged disk vote. No design was tried.
