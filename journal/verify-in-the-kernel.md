# Keeping `verify` from changing anything

**Problem.** Each part of the runtime had to know of a trial, and seven ways round were found: C code, SQLite, an old record,
a temporary folder, a link, a finalizer and an idempotent command.

**Rule.** The kernel holds every call that could change a file or open a connection, and asks the verifying process
(`local/read_only.py`).

| Option | Result |
|---|---|
| Landlock | Tried as a patch. It rejected 4 of 28 ordinary runs, since a temporary folder's name is not known in advance and C code's writes fail. |
| Overlay mounts | Not tried. They need a user namespace, which many systems forbid. |
| seccomp's user notification | Taken. An open for writing gets the descriptor of a private copy, so C code succeeds and reads back what it wrote. |

Of 17 small scripts that use files, SQLite, Parquet, numpy and processes, the same 16 verify as with 0.2.0. A new folder, or a
new file in the temporary folder, is made for real and removed at the end. `stat` is not redirected, so SQLite reports that
its file has moved if a verify goes past the record and writes.
