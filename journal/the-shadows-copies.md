# The shadow's copies of a script's data

## The problem

A script that went through 1.6 million dicts between chained calls took 874 MB under Python, and 3,078 and 3,262 MB under lookahead. The manual allows 2 GB more.
Reading an object writes its reference count, so forks come to own the pages that they read. `RLIMIT_DATA` counts new mappings only.

A list of each process's share showed four copies beside the script's. The snapshot kept the pages that the script had since written. The leader and the checker of
lanes each made their own, which left their keeper with a third. The first guess had been the passes, and those copied next to nothing.

## The options

| Option | Outcome |
|---|---|
| Fork no script over 500 MB | Not built. A script with large arrays copies nothing, and would lose all its overlap. |
| Sum the shadow's resident or proportional sizes | Not built. Both count pages that it shares with the script. |
| Count pages at every look | Not built. The kernel walks every page of every process, and holds up the script's own mappings meanwhile. |
| **Count pages once page faults allow an excess, and end the largest family** | Chosen. Scripts under 64 MB are not watched. |

What the shadow adds is the sum of its proportional sizes, less what the script would gain back without it. An ended family is replaced by the usual rules for forks,
so the script keeps some overlap.

| Ended at | Peak |
|---|---|
| Never | 3,078 and 3,262 MB |
| 1,792 MiB | 2,888 MB, too near the 2,922 that are allowed |
| **1,536 MiB** | 2,486 and 2,532 MB |

These are single runs on five busy cores, sampled five times a second. The run took 64 s for Python's 45 s, and 29 to 84 s for 36 to 79 s before: those cores were too unevenly loaded to time it.

## What is left

Pages that the script also shares with forks of its own make the count too low, by less than the script's size. A control group's limit is not looked at.
