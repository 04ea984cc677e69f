"""A cluster script's connection to its keeper.

The keeper watches what the script's commands change outside its folder, and passes on their last output after a kill.
"""

from __future__ import annotations

import posix

from lookahead.core import wire
from lookahead.process import descriptors
from lookahead.process.threads import RLock

WATCH, REPORT, LAST_REPORT = range(3)
"""The requests. After the last kind, no command is running."""

CHANGED, REMOVED, UNWATCHED = range(3)
"""What a report says of a path. The last is for a folder in which anything may have changed."""

LONGEST_ANSWER = 1 << 17


class _Link:
    def __init__(self, fd: int) -> None:
        self.fd, self.lock, self.count = descriptors.keep(fd), RLock(), 0


_link: _Link | None = None


def install(fd: int) -> None:
    global _link
    _link = _Link(fd)


def ask(kind: int, relays: tuple[tuple[int, int], ...] = ()) -> list[tuple[str, int]]:
    """Send a request, and wait for its answer. A script that has no keeper, as under `verify`, gets an empty one.

    `relays` has the pipe and the target of each relay that a command is about to get.
    """
    if _link is None:
        return []
    with _link.lock:
        _link.count += 1
        posix.write(_link.fd, wire.pack((_link.count, kind, relays)))
        paths: list[tuple[str, int]] = []
        while True:  # A signal's handler may have left an earlier answer unread.
            number, more = wire.unpack(posix.read(_link.fd, LONGEST_ANSWER))
            paths += more
            if number == _link.count:
                return paths
