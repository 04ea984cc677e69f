# A lookup waits for a file unless nobody has read it

A loop wrote a setting to a file and then asked a loopback server that reads it. It printed `aaaaaa` for `abcdef`, with exit code 0, since a lookup
waited only for files that it named. A model that ranked the open bugs found it.

## Options

| Option | Result |
|---|---|
| Every file holds back every lookup on this machine | Sound. Any loop that saves results and searches a local server takes 7.1 s for 0.9 s. It remains the rule for new files. |
| Ask again after the write, and compare | Not built. The second request costs what the first saved. |
| Find the server's process, and see what it has open | Not built. A server opens a setting for an instant, and may be in a container. |
| fanotify or inotify | Not built. Docker refuses the first, and both are limited for each user. |
| The file's time of access | Chosen. It takes one `stat` for each changed file. |

An early lookup is sent before the write, so seeing it read nothing proves little: a server that caches a file reads it only once it has changed. So the
rule asks for more. The file had an unread change *when the early lookups began*, and still has. A server that goes by its content would have read it for one
of them. Under `relatime`, the first read after a change always moves the time of access. That time must be strictly before the change's, since a read in the same tick
leaves no mark, and the file must not be empty, since a server may skip such a file by its size. So the first two or three lookups of a loop run in order.

A look for a file that does not exist leaves no trace, so new, renamed and removed files always count. SQLite reads its own files, so they do too.
A server that goes by a file's size or time alone is still missed, and is a known issue.

## Figures

16 searches of 0.4 s, each followed by a write, in single runs on three cores of a busy machine. Plain Python waits for 6.4 s, or 22.4 s with model calls of 1 s.

| The write | Before | After | With a model call for each item: before | After |
|---|---|---|---|---|
| Appends | 1.2 s | 2.6 s | 2.0 s | 3.5 s |
| To a file that stays open | 1.0 s | 1.7 s | 2.1 s | 2.9 s |
| Writes one file again | 0.9 s | 2.5 s | 2.2 s | 3.6 s |
| Makes a new file | 1.1 s | 7.1 s | 2.1 s | 8.1 s |
| Commits to SQLite | 1.1 s | 7.1 s | 2.2 s | 8.3 s |

Each search is now sent twice, as any read behind a write is: the shadow uses the first copy to start the model calls. No model call was wasted.

## What went wrong

- The runtime's own checksum read each file that was written again, which moved its time of access. It now reads with `O_NOATIME`.
- The first write to an open log held one lookup back that no shadow had foreseen. That took `deep_research` from 28 s to 38 s. The ledger now tells
  the shadow to expect it, which gives 29 s.
- A file that had been counted as a write was counted again at the next lookup. That made 46 searches of 16, and voided lookups that began after the change.

## The scan of long prompts

A request was split once for each ending of a changed file's name. With 40 files and prompts of 700 kB, that took 19.3 s for Python's 9.9 s. A prompt is now searched
once for each top folder of the changed paths, and a lookup's words are sorted once: 9.8 s for 9.4 s.

## What a second look found

A model that had not written it tried servers that read the file in other ways. One that holds it open, and one that reads SQLite's log, got right answers. These did not:

| Fault | Mend |
|---|---|
| The server has the folder on a read-only or `noatime` mount, as a container does. It printed `abcdefeeeekk`. | The processes that listen on the port are looked up once, when a file would first pass for unread. Each must see that file on a mount that notes reads, and must not have mapped it. A server that cannot be found, or a container's forwarder, gets no such trust. |
| `mkdtemp(dir=...)` inside a folder that the server walks | Only the usual place for temporary files is secret |
| A secret folder's name in a header | Headers are searched too |

Looking through every process's mounts was rejected: on most machines some service has the whole disk read-only.

New files still hold lookups back, since a server may only ask whether one exists. One sound rule is left to try. A failed look leaves an entry in the kernel's cache of names, which
`openat2` with `RESOLVE_CACHED` can see. It needs proof that no entry was evicted, and the runtime's own looks at a path would have to leave none. It was not built.

## SQLite, and why new files still count

A commit always passed for read, because SQLite reads the file's header at the start of each transaction. Before a lookup, the script's descriptors for an open database now get
`O_NOATIME`, and so do the shadow's. The rule for other files then applies unchanged. A server in the script's own process would share such a descriptor, so a listener that has one is not trusted.
The loop above takes 2.5 s, where it took 7.1 s and Python takes 6.8 s. Each snapshot read the header too, through a descriptor of its own. Until that was found by `strace`, trust never lasted two lookups.

A database in WAL mode still counts: a server may read pages from the main file, whose time of access moves only after a checkpoint. So does one that is opened anew for each commit.

The kernel's cache of names was weighed again for new files, and rejected. It must be probed before the file is made, while early lookups are in flight. One that looks between the probe and
the creation leaves no trace, so the rule would be no proof. Asking those again would keep it sound, but needs the agent to know when each file was made.
