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

