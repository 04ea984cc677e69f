# A command's output when its script is killed

A child prints into a pipe, which a thread of the script empties so that replay can print the same. When the script is killed, the
thread dies too, and what is in the pipe is lost.

| Option | Outcome |
|---|---|
| **The keeper holds the pipe as well, and empties it before it reports the end** | Chosen for clusters, where the output is saved. It opens the pipe through `/proc`, in the request that each command makes anyway. |
| Start the `cat` that takes over from the thread before each command, not only for those that outlast it | Tried for local runs, which have no keeper. A loop of 200 `true` went from 3.0 to 8.3 ms a command, and was worse still under load. |
| One such `cat` for the whole run | Not built. It would hold stdout open after the script has closed it. |
| Hand the child the script's real stdout | Not built. A pipe cannot be read back, and a file only if nobody else writes to it. This is also why a child sees a pipe where the script has a file. |

So a local run can still lose it.
