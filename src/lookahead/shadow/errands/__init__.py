"""Commands, MCP calls and gRPC calls that start early under a mark. Such a call is an *errand*.

The stand-in for the library's function describes the call in the same way on the real thread and in a shadow
(`orders`), so both give it one key. To the agent and the gateway it is then a closed function: a pass proposes it
(`foresight`), and once it has a slot, the snapshot forks a process to get its outcome. That process can neither run a
program nor use the script's connections, so it only hands the order to a `desk` that can.

For commands, the desk is a program that the snapshot starts before its sandbox goes up (`command_desk`). It runs each
under `supervision`, which ends one that is about to change anything, and lists the files that it has looked at. The
script takes the outcome only if those are still as they were (`looks`), and otherwise runs the command itself.

For MCP and gRPC, the desk is a thread in the script's own process, which has the server's pipes and the channel.

A command that changes things can at most be tried out for the shadow's own use: see `rehearsals` and `stage`.
"""
