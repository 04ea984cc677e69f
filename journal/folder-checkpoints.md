# Rebuilding a cluster run's folder from checkpoints

**The problem.** A moved run's folder was rebuilt from two sources: replay made the script's changes again, and a snapshot at each command's end held "the command's".
Eighteen bugs came from the line between the two. A change was in both and was doubled, or in neither and was lost, or a snapshot was applied before its time.

**The rule.** A checkpoint saves every change, whoever made it. It leaves a file out only if stamps around each of the script's operations prove that nothing else touched it.
It belongs to a point of one thread, and replay applies it at that point and never sooner. Among threads, a tally of the script's operations on each path says when that is.
If a tally never matches, the run parks before it does anything new. The code is in `script/files/folder`.

| Option | Outcome |
|---|---|
| Keep snapshots, and add a case for each bug | Not taken: each case guesses again at whose a change was. |
| Look for changes at every point | Not measured. It would list the folder at each read of a command's output. |
| Always look around side effects and commands, and elsewhere for 0.25 s plus 2% of the run's time | Kept, and each call's end looks once the run has made a side effect. Past that allowance, replay parks if C code may have read an older state. |
| No look at a tool's steps | Failed: a process that had outlasted its tool was started again unasked. Those steps look while any command runs. |

**Results.** All 22 reproductions of lost, doubled and misplaced files and output pass. So do six generated scripts that are moved after each of nine steps, with no park.
A run that 86da5a3f began [resumes if its notes prove its folder](bugs/upgrade_loses_lines_of_pools_commands.md), and otherwise parks.

**Cost.** A cluster run lists its folder before and after each side effect, and reads two stamps and a checksum for each write there. That has not been timed.
