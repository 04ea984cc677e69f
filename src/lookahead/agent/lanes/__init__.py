"""The agent's side of lanes, whose processes are described in `shadow/lanes`.

`starter` asks the script for a fork once it waits for calls that no pass foresees. A `sweep` directs the processes that
come of one such fork, and `samples` makes their stand-ins from answers that the script has had. The calls that they
find are ordinary guesses, under the same keys and the same limits on waste as those of a pass.
"""
