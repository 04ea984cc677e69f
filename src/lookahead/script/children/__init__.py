"""The processes that a script starts. Each is started once in a run's life, and replay is given what it gave.

`hooks` stands in for the ways to start one. A command that is waited for at once, as by `subprocess.run`, is one
crossing, whose outcome has its exit code and output: see `commands`.

A process that the script goes on beside, as with `Popen`, is harder, since any code may read its pipes and wait for it.
Its start is a crossing. Then `process` sits between it and the script and notes `events`: output, input, signals and
the exit. On replay, `player` starts an idle shell in its place, plays the output through the same pipes, and has the
shell exit as the process did. A process with no recorded exit is lost, which parks the run unless it may start again.

`lent_pipes` is for input that others read too, and `restarts` says whether a process may start again unaided. Replay
leaves a command out only if its `environment` is the same, and on another machine only if it changed nothing
`elsewhere`. `proc_looks` is for a script that looks for such a command in `/proc`.

`relay` passes on what children print to the script's own stdout and stderr. `leftovers` finds the daemons that a
command leaves behind. `child`, `spawned` and `programs` make children that run Python keep to the run's quotas.
"""
