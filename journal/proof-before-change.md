# Changing files only with proof

About sixty bugs had one cause: a resume mended the world by what it supposed had happened. These rules replaced that.
Each bug has its own file in `bugs/`.

| Rule | Where |
|---|---|
| A clean-up is taken back whole, if each file is as it was left. Otherwise the run parks. | `cleanups.py`, `signals.py` |
| Replay makes no unrecorded change while it is behind, and passes none by. | `Operations.guard`, `accounts.py` |
| Content is compared whatever its name, size or thread. Only the process id, and addresses in appends, may differ. | `handles.py`, `pids.py` |
| An open file is only made longer, unless it is known to be untouched. | `Handles._publish_whole` |
| A rollback needs the same folder, and a bound on the time of the crash. | `backups.py` |
| C code is judged by the order of the record where that can tell, and by times only for others' changes. | `ahead.py`, `foreign.py` |
| After a power cut, the script's files are checked, and commands' recent ones are doubted. | `power.py` |

## What was tried

- **Never undoing a clean-up** parked 8 of 56 ordinary resumes after Ctrl-C, among them all with a `TemporaryDirectory`.
- **Beginning a clean-up at the exception** missed handlers that only set a flag. With the new account those scripts
  parked, so the handlers are wrapped. After such a handler the changes may be ordinary ones, so if they cannot be taken
  back they are replayed.
- **Flushing buffers as replay goes live** was not enough by itself. It moves the points at which Python writes, so a second
  resume would have doubled lines. The next mark now repeats the flush on replay. Flushing every file also put
  the script's lines ahead of its commands', so only an appended file with unnoted bytes is flushed.
- **Parking for any commit in a clean-up** parked every Ctrl-C of a script with a status row. Such commits are now taken
  back through SQLite's backup interface. Putting the old file in place was rejected, since an idle connection elsewhere
  could keep stale pages.
- **Excusing all digits** where the process id appears would let a numeric key differ. The id is replaced instead.
- **Checking a thread's reads by C code against the whole run** parked 3 of 56 ordinary resumes. Counting the recorded
  changes that replay has yet to pass needs no clock.
- **Syncing the disks after each command** would make commands' files safe, but it waits for every other writer on the
  machine. It was not measured. A park after a real power cut seemed cheaper.
- **Dropping the marker for scripts that sleep** would make a script that waits to be killed wait again. The rule was
  narrowed instead.

## Random stops

`tests/script/test_files_random.py` stops generated scripts between statements. It found that a file which a clean-up had
removed could come back under another inode, and that a clean-up's last line stayed in an open file.

Stopping the same scripts by a timer, also with a pool or `gather`, found more. Of 180, 17 parked and 6 differed. The worst
cause was a handler's exception inside the runtime's own bookkeeping. With that and the cancellations of `pool.map` mended,
2 parked and 7 differed: 6 by asyncio's own report of the stop in a log, which is kept, and one by a clean-up's line after
two stops.

With all fixes but one, 1,000 new seeds of the first kind gave none wrong and 7 parks. Those had one cause, since mended: the
runtime's own copy of a database was taken for C code's write. 240 more stops by a timer gave no park, and 3 logs with
asyncio's report. These trials were all local.

## Hunting with ordinary scripts

About 95 ordinary scripts (csv, logging, zipfile, shelve, pandas, SQLAlchemy, peewee, aiofiles, pools, pipelines) were each
stopped once or twice, by a kill, SIGTERM or Ctrl-C within 15 ms of a request. The first 700 trials found seven bugs, each
with its file in `bugs/`. With those mended, 184 more gave no park, and one empty temporary file that was left behind.
About 400 random sequences of file operations and commands, mostly on threads of a cluster run, found one lost file, and
caught one regression before it landed. Two of them parked, since another thread's snapshot had been applied first.

Reading a sorted SQLite query ahead was the costliest fix. It caused four regressions, two of them in runs with no crash.
Its first form trusted any temporary b-tree in the plan, and suppressed errors.

## Still open

A rollback cannot tell a command's changes from another process's. A command's changes to unnamed paths are not on the
next machine. What C code reads is not recorded. Closing any of these takes a record of the system calls of the live run.

## Parks in `benchmarks/resume`

One run of all 200 on a heavily loaded machine gave 152 right, 45 parked, 1 wrong and 2 that the harness never killed. Six
were run again: the wrong one, whose own 1.5 s timeouts had run out, those two, and three that had not parked earlier that
day. Five were then right. That makes 157 right and 43 parked, where 43 parked before. `arrow_lists_folder` was wrong and
now parks. `pg_copy_advisory` parks on a cluster, for a database lock that the crash let go.

At `3830fed`, also under heavy load, one run gave 154 right, 41 parked and none wrong. The harness never killed four on the
cluster, and `pytest_loop` counted as a bad test. Run again, three of those five were right and two parked, as they had in an
earlier run. So the count is still 157 right and 43 parked.
