# Breaking the sealed store

A model that had not written them tested sealing, the replicas' slots and the queue's counts. Times were cut so that runs were sealed
within 3 s, shelves turned at any size, and disks were checked every 5 s.

## What held

- `lookahead chaos`, with 19 faults over 173 runs, kept every promise, and no disk was taken for damaged.
- A cluster made by `e5b1c4a` was upgraded in place and given a bucket. Twice, its primary and a gateway were killed together while runs
  were deleted and their ids reused. All 290 runs read back whole, and each new primary had its slots.
- Two sealers, two sweepers, expiry and deletes raced with five writers for 50 s. No read or count was wrong.

## What did not

| Fault | Found by | Rule now |
|---|---|---|
| A trial restore with the same `cluster.toml` shared the live cluster's objects, so its deletes and expiry took them. | Reading | A bucket with sealed runs counts as a store with runs: it takes `--replace`, or another prefix. |
| A restored store at once deleted the objects that were being written during the backup, which later states name. | A test | They go with their volume. |
| A backup chose its standby before it stopped tables being emptied. A `TRUNCATE` that is replayed after a dump's snapshot hides rows from it. | Reading; not reproduced | The standby catches up after the lock is taken. |
| Two sweepers at once raised an error. | The race above | The update checks its row again. |
| A replica that was catching up did not move its own slots, so it kept up to 32 GB whatever room it had. | Reading | Slots move whenever the server answers and there is a primary. |
| A retry gave the bucket 3 s for a folder, and then asked for an upload that nobody could make. | Reading | Only a client that has the folder is asked. |
| A runner got no answer if the bucket did not give a folder, and never asked again. | Reading | It is told that there is none. |
| With 30,000 programs queued, reading the lines took 0.46 to 0.75 s, against about 0.07 s for a plain count. | One run, on a shared machine | After 500 lines, the rest are counted in one pass: 0.12 s. |
| The search for a first try in standard error could hash a large write 65,536 times, on the runner's loop. | Reading | It hashes about 256 MB at most. |

A restore could give each copy of a store its own place in the bucket. But a restore from the archive would then have to copy every
object first. So with `--replace`, two clusters can still be made to share a prefix.
