"""Keeps replay from repeating any send that has no record, whichever library makes it.

The fence has two layers. Python's audit events tell of each connection, datagram, signal and `exec` that Python code
makes. `fence.py` has the fact saved before the action, so replay parks when it comes to the same place.

C code raises no events, and the ways to hear it in every attempt all change a run that never crashes. So it is heard
only where it matters. While a resumed attempt replays, a `tracer` watches its system calls, and stops any that would
act on the world unless the first layer, or a recorded call, has accounted for it. The tracer leaves each thread when
that reaches a step that no earlier attempt had reached, and nothing of it remains. For the order of early reads,
`sockets` finds the connections that C code keeps open.
"""
