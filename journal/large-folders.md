# Large folders

## The problem

What a command changed went into the run's trail, which a gateway sends to a runner in one message and the script holds in memory. So it was
capped at 64 MiB, and a run that had cloned or installed anything parked when its runner died. Every command also listed the whole folder.

All figures are single runs of `benchmarks/large_folder.py`, with the whole cluster on four cores of a machine whose load was 100 to 200.

| Noise, half in files of 50 KB | Save | Kill to the next new command | A later small command | Runner, gateway: peak MB (46, 95 with 2 MB) | Another run's step, median and p99 in ms |
|---|---|---|---|---|---|
| 5 GB, SeaweedFS | 43 s | 90 s | 9 ms | 84, 135 | 14 and 25 before; 23 and 169 during |
| 300 MB, PostgreSQL | 6.8 s | 8.2 s | 11 ms | 66, 127 | 53 and 392; 219 and 564 |
| The same, fetching ahead while files are written | 7.1 s | 6.8 s | 12 ms | 66, 129 | 13 and 94; 22 and 83 |
| And a rest after each pack ([not kept](rest-after-packs.patch)) | 14.5 s | 6.9 s | 15 ms | 66, 118 | 14 and 361; 17 and 252 |

The limit is the script's hashing, which I put at 7 s for 5 GB. The save is six times that. A first run with one more commit for each pack took 30 s for 300 MB, but tests
shared its cores. The script's own memory grows with the number of files, and was not measured.

## Who reads the files

The script does, and hands packs of 1 MiB to its runner. A runner that opened paths for a script would read with more rights than the script has. The runner
compresses, so that no compression library is loaded into the script. The gateway encrypts, and answers only the runner that has the run.

## Where packs are kept

| Option | Verdict |
|---|---|
| Rows of `files`, sealed with the run | It needs no new code for backups. But sealing would copy gigabytes, and deleting a run would be one statement that outlasts its 30 s. |
| Chunks shared between runs | It would save a thousand clones once. It needs counts of references, and tells one run what another holds. |
| A prefix for each run, noted before the first write (chosen) | The sweeper already deletes prefixes, so a crash leaves nothing that the run's end does not remove. |

Only the last was built. A pack that the bucket does not take in 10 s goes to PostgreSQL. A new SeaweedFS took 19 s over its first write, which tried that by accident.

## Finding what changed

Listing 50,000 files takes 300 ms. With a fanotify mark on each, a look takes 0.05 ms, after two first ones of 950 and 400 ms.

My first plan was inotify on the folders. It misses `ln a b; echo x >> b; rm b`, and its limit of 128 watchers is shared with the script's own tools.

## Shipped and kept files

A large shipped folder is cut into parts that are bundles themselves, so caches, backups and the move to the bucket needed little. A project still gives way to the
script's folder at 64 MiB, or programs that work today would begin to ship gigabytes. Kept files keep their format. So what a command made, and the run keeps, is stored twice.

## The bucket

| Fault | Rule now | Turned down |
|---|---|---|
| Two stores with one prefix deleted each other's objects | Each lists its volumes in the bucket, and none deletes from another's | One owner that a restore replaces: the new one still deletes what the old one needs |
| A backup failed whole without the bucket | It saves the rest under another name | Saving it under the usual name, which may replace the only copy of the lost object |
| The archive was on one disk | Its newest chain is copied every 10 s, as pieces named by content | Whole files of the log, which an idle store takes hours to fill |

## What a model that tested it found

Random commands, clones, installs and killed nodes gave no difference from plain Python. Reading the code for what a listing cannot show gave these.

| Fault | Rule now | Turned down |
|---|---|---|
| After `rm link; cp -r target link`, replay cleared each new file's place through the old link, and so emptied `target`. It also failed in a read-only folder, unless it was root. | Places are cleared from the top down, and each folder is first made real and writable | Resolving each path, which mends only the first |
| `mv` of a folder parted its files from their other hard links | A listing reports all names of a changed inode | |
| A second write to a mapped page changes no time stamp | A file that is open for writing as it is saved is saved again once it is not. A lease tells which. | Reading it again at every step, which is costly beside a server |
| A timeout around a command counted the save | A save of half a second or more stops the timer | Starting it again, as after a stall: it would never go off in a run that keeps saving |

With no bucket, 259 MB of objects left 3.7 GB in the folders of three replicas, etcd and the archive. A cap for each run would not bound many runs, and a gateway
does not know how much room the replicas have. No guard was built.
