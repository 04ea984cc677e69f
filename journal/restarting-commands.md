# When a command of an idempotent tool may run again

## A process that outlasts its tool

It was started again with no rollback, so a job that appended to a log did so twice.

| Option | Outcome |
|---|---|
| Take the folder back, as for a command that is waited for | Rejected. A server's files hold the work of calls that replay leaves out. |
| Always park | Rejected. Servers that write nothing resume unaided today. |
| **Park if a file in the folder has changed, and neither the script nor another command explains it** | Chosen. Each command that runs beside such a process notes when it began and ended. |

A server that logs to a file in the folder now parks too. A file that holds only the old process id is exempt. Taking the
end of a command from the coarse clock alone made the control test park, since files can be stamped by a finer one.

## A rollback beside other programs

A rollback moves aside every file that differs from the backup, whoever changed it. A local run has no mounts of its own and
seldom any privilege, so the kernel will not say who wrote a file: inotify gives no process, and unprivileged fanotify only one's own.

| Option | Outcome |
|---|---|
| Park whenever a file differs | Right, but it ends the feature: that is the only case in which there is a rollback. |
| Run the command again, and put back what it did not touch | Rejected. That also brings back the first try's lock files and half-written objects. |
| **Park if another program was in the folder at the backup, and has run since** | Chosen. Its CPU time tells a shell that waited at its prompt from one that did something. |

It misses a program that works in another folder, or that both starts and ends while the command runs. Its files are still kept in `displaced`.

The run's own sidecar once parked a script of `benchmarks/resume`, since it starts in the same folder. Sidecars no longer count.
