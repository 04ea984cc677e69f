"""What a thread can tell its tracer. It does so by asking for the session of a process that cannot exist."""

from os import getsid

SOCKET, PROCESS, SIGNAL = range(3)
"""The kinds of action. As a verb, each says that the thread's next action of that kind is accounted for."""
FILE = 8
"""An action too: opening a file. It is never a verb."""
ENTER, LEAVE = 3, 4
"""Between these, all that the thread does is accounted for."""
ENTER_ALL, LEAVE_ALL = 5, 6
"""The same for what any thread sends, for a library that sends from threads of its own."""
LIFT = 7
"""Replay has caught up: let go of all threads but the stragglers."""
FREE = 9
"""This straggler has caught up too."""
RETRIED = 10
"""A retry has got further than the run that it follows."""
RETRYING = 11
"""Until then, judge what C code sends or starts also after the lift, since a retry's calls are all new."""
STRAGGLES = 16
"""Add a thread's id to this: it may still be doing what an earlier attempt did, after replay has caught up."""

BASE = 0x7E4CE000  # Process ids end at 2 ** 22.


def say(verb: int) -> None:
    try:
        getsid(BASE + verb)
    except ProcessLookupError:
        return
