# What a cluster run's commands change outside its folder

## The problem

Replay leaves a finished command out, and restores only the run's folder. On another machine, whatever the command did to the
first machine's disks is missing. We looked for such changes among the paths in the command's line, and in the hidden files of
`$HOME`. `sh job.sh` names nothing, so the run went on without the files and exited with 0.

## Options

| Option | Outcome |
|---|---|
| A private home and temporary folder, and every other local disk read-only | Not built. It changes runs that never crash: `cp result /data/out` fails, and `~/.aws` or a model cache is gone. The manual lets a script do all that its runner's user may, and `lookahead chaos` writes its traces to `/var/tmp`. |
| Park any run that had run a command, when it moves | Right, but every coding agent would need an operator after a lost runner. It is now what happens only where the kernel cannot be asked. |
| An overlay | Not built. It hides writes that others should see. |
| Search the disks by change time | Not built. It takes seconds a command, and cannot tell one run's files from another's. |
| fanotify marks on the mounts of the script's namespace | They tell whose write it is, since no other process uses those mounts. But the kernel reports no `mkdir`, `rename`, `unlink` or `symlink` by mount. |
| fanotify marks on whole file systems | They report those, with a process id. That process has usually ended before the id can be looked up. |
| **Both kinds of mark in one group** | Chosen. Each program that the run starts is opened through its mounts, so the first kind lists the run's process ids, in the same queue and ahead of what they do. |

The keeper holds the group, since the script has given up its capabilities. It is made at the first command and closed 2 s after
the last: a user may have only 128 groups, and each gets the events of the whole machine.

## Results

`tests/script/test_commands_elsewhere.py` has ten kinds of change that no command line names. Each parks a resume on another disk.
Git's work in the run's folder, reads and passing temporary files do not, while another process changes the same folder in a loop.
The search by names is deleted.

## What it costs, and misses

- A runner needs `CAP_SYS_ADMIN` and `CAP_DAC_READ_SEARCH`, and file systems with handles. Otherwise every command counts as a
  change, and parks a resume on another machine. Resumes on the same disks are as before.
- A cache that a command leaves behind parks such a resume too. Only Python's bytecode is exempt.
- A process that forks without starting a program, writes no file, and only makes or removes names is not known to be the run's.
  Nor is a server that a command asks to make the change, such as Docker's.
