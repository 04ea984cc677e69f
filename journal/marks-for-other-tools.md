# Commands, MCP tools and gRPC methods get marks, and an idle child holds nothing back

Only functions and HTTP routes could be marked. A loop that converts each document by a command and then asks a model ran in order, as did anything behind an MCP
tool or a gRPC search. One open `Popen` kept every call to a model that is not fixed in order. A model that wrote unmarked scripts found these.

## Who makes the early call

To the agent and the gateway such a call is a closed function, so keys, quotas, waits and the store needed nothing new. But a snapshot's fork can run no program, and has lost the script's pipes and gRPC's threads.

| Option | Verdict |
|---|---|
| The agent runs commands | No. On a cluster it is outside the team's walls. |
| The snapshot starts a program for that before its filter goes up | Chosen. It has the script's user and view, and dies with the snapshot. |
| A second MCP server for the shadow | No. It lacks the first one's memory, and repeats its start, which takes seconds. |
| Early requests on the script's own pipes, under other ids | Chosen. The script's own request is answered at the pipe, so the record of that pipe is as before. |
| A new gRPC channel in a new process | No. It would lack the script's credentials. A thread of the script's process uses its channel. |
| Copies for the shadow alone, as with `peek` | No. The prompts overlap, but ten converters of 0.5 s still take 5 s. |

## What a command reads

Making every write to a file a fence would put the usual loop in order, since it saves each answer. So a seccomp listener lists the paths that an early command looks at, and the
script compares their times of change before it takes the outcome. The same listener ends a command that is about to write, so a pattern that is too wide costs time only.
A folder above the working one counts by its inode alone, since `sh` looks at its own at every start.

## Idle children

The kernel's CPU time for each thread of the child's tree is read at each step. An unchanged count proves that it has done nothing. Trusting any sleeping child at once would waste a loop's calls for
`sleep 2; deploy`, and waiting for one quiet call costs the idle helper a whole call. So only a child that reads the script's pipe is trusted at once.

## Figures

Seconds, with model calls of 1 s, on three cores of a busy machine. Each is one run. Starting and the first snapshot cost about 0.4 s of each.

| Script | In order | Best | Now |
|---|---|---|---|
| Ten documents: a converter of 0.5 s, a model call and a file | 15 | 1.7 | 2.9, with the cores shared |
| An idle `cat` beside 12 calls | 12.2 | 1.2 | 1.6 |
| Six episodes with an MCP tool | 21.5 | 7.0 | 7.4 |
| A library rates what it finds by gRPC | 15.3 | 1.3 | 1.8 |

The times in order are the calls' times added to a run with an instant model.

## What failed at first

| Seen | Cause |
|---|---|
| Each MCP lookup had another key than the shadow's: 17 went unused | `await asyncio.to_thread(ask)` counted as a wait. A job that ends on a call is now that call, if the script awaits nothing else. |
| gRPC: 14.7 s, with 16 wasted calls | The channel's socket counted as a send by unknown C code, and lanes took the search for a side effect. With both mended it took 3.1 s. |
| gRPC: 3.1 s | The snapshot was taken in the search, before the library's loop had begun, so that loop ran natively. |
| A pass stopped at the first marked command | It had to import the runtime's module for it, and met the write of its bytecode. |
| 300 marked runs of `echo` took 9.5 s, for 2.0 s unmarked | An early command costs about 30 ms of CPU. A mark whose calls are quicker than that now gets four early ones for each other call: 2.2 s. |
| Ten MCP searches of 1 s, each with a model call, took 18 s | The server's start counted as a job, so each 20 ms of work voided the reads behind it. It answers `initialize` once it is ready, so its start is now a plain write: 7 s. |

Not built: MCP over HTTP, `grpc.aio`, asyncio's subprocesses, and taking over a file that an early command has written.

## What broke under a model that had not written it

It compared small scripts with plain Python, while the first model call was held so that all else ran early.

| Seen | Now |
|---|---|
| An early `mkdir -p $TMPDIR/cache` counted as the command's own folder, and its clean-up deleted the script's files there. Early commands also took each other's lock folder. | Only what is private from the start is its own, as from `mktemp`. The clean-up removes only what the command made. |
| An early query's read lock failed the script's commit with "database is locked". | A lock ends an early command. So `sqlite3` runs in order. |
| A command that asks for a password at `/dev/tty` failed early, and the script took that outcome. | It is left to the script. Bash's probe of the terminal, which does not block, is let through. |
| `>> /dev/fd/3` wrote to a file early, and then again. | Such a path is followed to its file. |
| A command missed a variable from `os.putenv`. | The script compares the true environment with `os.environ` before it takes an outcome. |
| A rehearsal sent a datagram to a socket outside its copy, and wrote the script's next line to a named pipe. | Each ends the rehearsal, as does a lock outside the copy. |
| The script could not write over a binary that was running early, and `umask` printed an old value. | Open. To refuse every binary that the script may write would stop all early commands of root. |

Nothing broke in: six kills and resumes among marked and rehearsed commands; a team's enclosure, also with its runner killed; MCP and gRPC writes that were concurrent, cancelled, streamed or fatal; an idle
child that wakes; `DataFrame.apply` over equal labels; and 20 mixes of SQLite's journal modes with a server that reads now and then.

The rule for `asyncio.to_thread` hid another task's wait for a bare future, so three lookups of three were stale where none had been. It now holds only if the script has no other task as
it awaits the job. Beside a call that a task makes itself, such a wait can be missed as before.
