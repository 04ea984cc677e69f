"""Tells whether a command's second try has made again the new files that a rollback took away.

One that it has not made may be another program's. A passing file counts too, such as a lock, so the kernel is asked
for the names that appear.
"""

from __future__ import annotations

import ctypes
import os
import posix
from _struct import Struct
from contextlib import suppress

from lookahead.process import descriptors

_APPEARS = 0x100 | 0x80  # A name is made, or moved into the folder.
_EVENT = Struct("i8xI")  # The folder's number, and the length of the name that follows.
_ALL_RANDOM = 8  # A name of so many characters may have no fixed part.


class Remakes:
    def __init__(self, taken: set[str]) -> None:
        """Make it once these paths have been removed, and before the command starts."""
        self._taken = {path for path in taken if os.path.dirname(path) not in taken}
        libc = ctypes.CDLL(None)
        if (fd := libc.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC)) >= 0:  # Without it, the worst outcome is a park.
            fd = descriptors.keep(fd)
        folders = set(map(os.path.dirname, self._taken))
        self._fd, self._folders = fd, {libc.inotify_add_watch(fd, os.fsencode(one), _APPEARS): one for one in folders}

    def find_missing(self) -> str | None:
        """Call once, as the command ends. Returns a path for which it has made nothing."""
        made = self._read_names()
        others = made - self._taken
        for path in sorted(one for one in self._taken - made if not os.path.lexists(one)):
            if not (twin := next((one for one in sorted(others) if _may_be_twins(path, one)), None)):
                return path
            others.remove(twin)
        return None

    def _read_names(self) -> set[str]:
        made = set()
        with suppress(OSError):
            while events := posix.read(self._fd, 1 << 16):
                at = 0
                while at < len(events):
                    folder, length = _EVENT.unpack_from(events, at)
                    name = events[at + _EVENT.size : (at := at + _EVENT.size + length)].rstrip(b"\0")
                    made.add(f"{self._folders.get(folder)}/{os.fsdecode(name)}")
        if self._fd >= 0:
            descriptors.release(self._fd)
        return made


def _may_be_twins(one: str, other: str) -> bool:
    """Tell whether two paths may differ only in a random part of their names, or in a time."""
    (folder, name), (other_folder, other_name) = os.path.split(one), os.path.split(other)
    has_same_end = name[:2] == other_name[:2] or name[-2:] == other_name[-2:]
    return folder == other_folder and len(name) == len(other_name) and (has_same_end or len(name) >= _ALL_RANDOM)
