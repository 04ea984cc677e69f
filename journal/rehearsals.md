# Commands are rehearsed when a mark asks for it

A coding agent's next prompt quotes its last command, and commands keep their order. So over many tasks only each task's first call could overlap. A prototype that needed root ran
each command early in a copy of the machine, only to learn that prompt.

| Seconds, with calls of 1 s at a hosted model | Plain | Best | Prototype | Now | Extra calls |
|---|---|---|---|---|---|
| Write, test and repair ten functions | 21.3 | 5.3 | 6.5 | 6.3 | 0 |
| A shell agent on six projects | 32.2 | 7.1 | 9.2 | 8.8 | 0 |

These are single runs on three cores. The prototype's are from another day, with bests of 5.1 and 6.4. With pytest as the command, whose output has durations and which
needs more cores than there were, a run took 42 s for a plain 58 s, and wasted 8 calls of 19. All twenty runs of the scripts that change their model gave Python's results.

| Question | Choice |
|---|---|
| A copy without root | The kernel refuses an overlay of a folder with mounts inside it to a user namespace. So the machine is made read-only, and only the working and temporary folders get overlays. |
| Sockets and pipes that have paths | A read-only mount leaves them usable, so the listener of [marked commands](marks-for-other-tools.md) ends such a rehearsal. It also ends one that wants the network, whose error would only lead to a wasted prompt. |
| Which earlier commands to repeat | Those in the same folder that changed a file. The prototype repeated all, so tasks that share a folder could not be rehearsed apart. |
| Whether to wait for an earlier command there | Not if the script has written new files since, which is how a new task begins. |
| The task that the script is on | The script tells the shadow each real outcome, and the pass goes on from that and from the disk. |
| When to stop | When three of the last six differed. Only what a pass has used counts, so a passing test's duration does not. |

It is off by default: a command that the script would never have run, or that a person would have refused, can print a secret into a prompt. It also takes cores.
