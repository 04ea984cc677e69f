# Ending the known wrong answers of files

Ten known issues, a new find and two limits let a resume repeat, lose or misread a file with exit code 0. Each had a failing test,
or got one. The aim was the documented promise: right, or parked before anything has changed. No script that only makes calls,
prints, appends to its own files and runs commands in its own folder may need an operator.

One line runs through most of the fixes. The run's folder and its temporary files are *private*, and replay may rebuild things
there. Anyone may be watching any other place, so replay changes nothing there that the run had changed.

## Why these are not doubts

The plan was a doubt for each, saved live. It was not used, for two reasons. A resume already has the facts in its notes, so a
doubt would add a saved write to a live run and tell nothing new. And a doubt that is withdrawn when a lock is released is wrong
after Ctrl-C: the clean-up releases the lock, the resume forgets the clean-up, and the script goes on as if it had held the lock throughout.

## Names that hold the process id

A model that ran public programs found that a resume delivered a Maildir's messages twice. Any name that held the process id or the
thread's id was taken for a temporary one. In a container, where the id is small, that would also cover `row-7.json`.

| Option | Outcome |
|---|---|
| Park at every name that the record lacks | Breaks the usual atomic save through `out.<pid>`, and a log named after the process. |
| Map the new id to the old one, and leave the change out | The script then holds a name that no file has. Reasoned only. |
| Rename the old file to the new name | A watcher sees a new message. Reasoned only. |
| Allow a name only where the record shows what it stands for | Chosen: `substitutes.py`. |

Threads needed more, since nothing tells a thread that it is behind. A new name now parks if the same strand has an unreached change of
that kind in that folder. A substitute is removed if replay parks, or a Maildir would keep a stray file in `tmp`.

## C code

Replay used to let C code overwrite a file, and put a copy back afterwards. A consumer could take the file in between, and a cluster had no
copies. Now the tracer parks at any such change outside the private folders. All files share one settlement: with one for each path, a
settlement is spent before the next file parks the run, and two files could never both be passed.

The first version also parked at `posix.open`, which the fault checks use for a trace of each attempt. It would have parked all their
resumes. That call comes from Python and has an audit event, so it stays the documented way to make a file that is not recorded.

A shared folder that the run had made and removed is no longer made again. If C code misses it, the run parks. Temporary folders are still made
again. Parking at each would stop every script that uses `TemporaryDirectory` with C code, and nobody else has a reason to know its name.

## Another writer's equal line

Lines past the last mark are matched by their text, so an equal line of another writer's cost the run one.

| Option | Outcome |
|---|---|
| Note each append's offset, and treat the rest as others' | A write that passes no hook would count as another's, and be repeated. Reasoned only. |
| Park whenever the tail has a line that replay would add | Parks every script that is killed between an append and its next call. |
| Keep a count of the bytes, ahead of each append, and park if more match | Chosen. A count that is missing can only cause a park. |

Locally the count is one `pwrite` to a file in the state folder. A mapping would be cheaper, but Python's `mmap` keeps a low descriptor
of its own. On a cluster it is a note, for 4,096 appends and then within 2% of the time. The count is an upper bound. A script that is
killed between the count and its write can still lose that line to an equal one. Telling that apart would park about every second script that
is killed in a burst of appends, since the signal mostly arrives in the write itself.

`appenders.py` and `repeats.py` therefore stay. Without them an ordinary script that shares a log would park.

## Credentials

An outline of a credential, less its secrets, cannot tell a rotated token from a `page_token.txt`. It is deleted with its patterns. A changed
credential parks, unless it is in a login folder or declared in `secret_files`. The name still decides that a file is not stored, which can only cause a park.

## Copies

Every copy is sealed. A removed file was kept as a hard link, which cost nothing, and now costs a copy within the same 1 GiB. It comes back
with another inode, which the notes already allowed for.

## A frozen script

One that shares our boot and process namespace is killed, whether or not it is stopped, and the resume waits until it is gone. Host names do not
decide that, since containers may share one and differ in the other. One out of reach parks the run only if it had a shared change under way.
An open file that was quiet at its last mark is none, because its next append waits for the store. So a crash in a call still needs no operator.

## A thread's changes after a signal

A doubt at every such change would park each pool whose jobs save their results after Ctrl-C, which is ordinary. So `last_words.py` stays, and the run parks only
when a new look or a new command could see a late change that replay has not come to. The first version parked `shutil.copyfile`, which looks at its
target just before it writes it. A thread now keeps its recorded "not found" for a file that it went on to make.

## Smaller ones

- **A burst on a cluster.** A file that changed inside the window was taken for the run's own. Now it must equal what replay writes, and a rename onto it parks.
- **Rebuilt files** get their recorded time when replay is told it. Remembering the real time instead would miss a change in the same tick of the file clock.
  Inodes are translated one to one, since ext4 soon gives a recorded number to another file.
- **A lost file lock** counts however it was taken, on any thread, and so does a command's answer under it. A lock that only keeps a second copy from
  starting now parks too, if the script read a server under it. The two cannot be told apart.
- **A reboot after a stop** parks if a command ended in the run's last minute. Syncing the disk at each stop was the alternative, and would hold up Ctrl-C.
  A finished run's replay does not park, since the check waits for new work.
- **A command's edit to a file that a thread has open** is found by a checksum of what the file held as the command began. That misses an edit to what the thread wrote
  meanwhile, and one to a database. inotify would see both, but cannot tell the command's close from the script's.

## Each park at `a2847cd`

- Replay needs content or rows that were not stored, and they have changed.
- Someone has replaced or edited a file that the script had open for writing. If others move it away, it is made anew.
- A file that the run wrote has vanished, and the script goes on to read it, or to write in its vanished folder.
- An append was under way, and the file has been moved or emptied since. The files of `logging` are exempt.
- A clean-up has appended to a file that was open before, and others' lines have come since the last call.
- A transaction that was open would see what the script committed on another connection after its first read.
- SQL asks for `changes()` from before the crash, a blob was opened for writing, or a temporary table cannot be filled again.
- A commit was cut short and the database has changed. Locally that takes a further change after the crash.
- The machine went down, or a cluster run crashed in a burst of changes, and a file has a change of which the record has no note.
- A cluster run's last script had a change to a shared file under way, on a machine or in a container that has not reported its death.
- Replay writes other content or other SQL values than the run did, as with a key that C code draws. The process id may
  differ, and so may addresses and thread ids in a file that is appended to or still open. The files of `logging` are exempt.
  What another thread saves outside a tool may differ too, and the file then gets replay's last version.
- Replay would make a change that the run had not made at that point, or goes live without coming to one that it had.
- The script holds a lock, and a file that it had read under that lock has changed since the crash.
- It holds a lock, on any thread, and had read a server or run a command under it. A model call does not count, nor does a lock in a cluster run's folder.
- A file that it was appending to has more of replay's next lines than the run had written, so some may be another writer's.
- A local run that has changed its folder is resumed from another one.
- On a cluster, replay would hard-link a shared file into the run's folder, or move an open file out of it.
- Replay runs out of room in `$TMPDIR`, or in a cluster run's folder. Make room and resume.
- A link by which a database was opened now leads to another file.
- Replay would open a named pipe that the run had read or written.
- C code would make, overwrite, rename or remove a file outside the run's private folders. One settlement covers all such files.
- C code would rename a file that is gone, overwrite one that the script was adding to, or miss one that the script went on to remove.
- C code would add to a file again, open shared memory for writing, or read a file or list a folder that has changed since.
- Replay would write to a descriptor that the script has inherited, other than its output.
- On a cluster, a command has replaced a file that another thread was writing, has edited or added to it, or has named it while it changed.
- A command has changed anything outside a cluster run's folder on another machine's disk. Passing files and Python's bytecode do not count.
  Any command does if [its runner could not watch that disk](../docs/deploy.md#3-start-the-nodes).

Put the file right and resume. Or use `lookahead settle RUN --not-done` to go on with all files as they are. An open file
that someone has edited then keeps the edit, and what the script writes follows it.

A change waits until its note is synced, or saved by the store, while waits take under 2% of a local run's time or 1%
of a cluster run's. Other notes follow at once, and only a machine's death can lose them. A cluster run changes a shared
file only within 2 s of an answer from the store, so a runner that wakes after a takeover begins no further change.
It may have begun one already. So the resume kills the old script, and if that is out of reach, it parks.

A clean-up is what the main thread changes after its last call, once Ctrl-C or SIGTERM has reached a handler, or while
the exception that ends the script is in flight. It is taken back whole, and only if every file is as it was left.
Commits to SQLite are taken back after a signal, in a database of up to 64 MiB. `logging`'s lines stay.

If it cannot be taken back, the run parks with nothing changed. Settle it as not done to keep the clean-up's changes,
which the script may then make again. After a handler that only sets a flag, such changes are replayed instead, and the
run parks only if replay does not come to them.

What another thread does after the signal is not taken back. Once it does new work on a resume, it sees the files as they
are, and what it writes is compared. The run parks if it had written to SQLite after the signal and that was committed,
or if it had moved an older file. It also parks if the script would see such a thread's change before that thread has come
to it again. Its commit of earlier statements is a [doubt](../docs/resume.md#doubts). After an exception, the main thread's commit of earlier
statements stands, and the run parks if the script then rolls that transaction back or closes its connection. If it only drops that, the run parks as it ends.

## Details that the manual leaves to the park's message

A file that was open at the crash gets what it lacks, and its locks and maps are taken again. A small file that holds the process id gets the new id.
A network file system counts as the same disk on every machine. `io.FileIO` and `posix` count as C code. When a clean-up is taken back, `logging`'s lines
and other threads' changes stay, and the run parks if the script would see one too soon. A command that outlasted an idempotent tool parks the run if it may
have written in the run's folder. `--value` may give an unanswered MCP call's text or its whole result.

In a command's environment, `PATH` matters only if it now finds another program, and an ignored variable matters after all if the command's line names it or the
script has changed it. A folder is saved in encrypted chunks of 256 KiB. That wait counts against neither the time limit nor the timeouts of asyncio, futures and
threads, and on the main thread it stops `signal.alarm` too. These are the kinds of park:

- Content or rows that were not stored have changed, or a file that the run still needs has gone.
- Someone else has changed a file that the script was writing, or a clean-up cannot be taken back whole.
- The script held a lock or had a transaction open, and what it read meanwhile has changed or cannot be checked.
- A change or commit was under way at the crash, and its outcome cannot be told from the file.
- Replay writes something different from what the run wrote, or skips a change that the run made.
- Replay would repeat something that it cannot leave out, such as C code's change to a shared file, a shared file named after the process id, or the use of a named pipe or an inherited descriptor.
- SQLite state that died with the connection is needed, such as `changes()`, an open transaction's `random()`, an open blob or a temporary table that cannot be refilled.
- A cluster run has moved to another machine, and one of its commands had changed something outside its folder, or could not be watched.
- On a cluster, a command and a thread changed the same file at once, or a script that is not known to be dead was changing a shared file.
- The machine went down within a minute of a local command's end. The script's own lost writes are made again, but a command's cannot be checked.
- A local run that changed its folder is resumed from another one, or replay runs out of room in `$TMPDIR` or the run's folder.
