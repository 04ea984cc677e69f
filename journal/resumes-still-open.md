# Attempts at the resume bugs that are still open

| Bug | Attempt or argument | Outcome |
|---|---|---|
| A task changes a file before another's difference parks the run | A task cannot wait inside `open`, so it was made to park at once if another writer was behind. | It closed the case, but three correct asyncio scripts then parked at 12 of 116 crash points. All were in the one that saves a file while its `to_thread` job is at work. Not kept. |
| C code writes a whole file again in `$TMPDIR`, `~/.cache` or the run's folder | The tracer was made to park at each such write before the run's last step. | It closed both cases, but parked a script that only packs such a file with a command. It would park any that saves a file from C code before a call. Not kept. |
| A marker that is made outside any branch is seen | See [that bug](bugs/marker_skips_rest_of_branch.md). | It broke a script that counts its attempts. |
| An earlier release's writes beside threads are not compared | That record has no sum of them, and standard output is gone. | Only a park of every such run would be safe, and those runs have to resume. |
| A move loses a server's edit after the last checkpoint | See [that bug](bugs/move_loses_edit_that_a_lookup_reported.md). | The only copy is on the lost disk. |
| A stall locks other programs out of a SQLite database | See [that bug](bugs/stall_locks_shared_sqlite_database.md). | Ending the script to free its lock parked the run. Not kept. |

These have had no attempt: what C code prints or learns from `stat`, a memory map's overwritten bytes, a pipe that C code reads after a child, a read that does not block,
a file that C code writes outside the run's folder in a clean-up, and [some uses of an open file](bugs/a_plus_file_misses_writes_by_name.md).
