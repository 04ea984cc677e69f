"""Makes what replay writes through one handle show through the script's others of the same file."""

from __future__ import annotations

import os
import posix

from lookahead.process.threads import RLock

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

    from lookahead.script.files.handle import Handle

lock = RLock()
"""Hold it to close a scratch file. A writer cannot take the recorder's, since it holds its file's."""


def are_siblings(one: Handle, other: Handle) -> bool:
    return one is not other and bool(one.path) and (one.path, one.inode) == (other.path, other.inode)


def pass_on(writer: Handle, data: Any, replayed: dict[int, Handle], is_alone: bool) -> None:
    """The script is about to write this. A sibling that appends is left out, as its scratch file has only its lines.

    Unless the writer `is_alone`, so is one that only reads: its thread may have yet to repeat an earlier read.
    """
    for other in [one for one in list(replayed.values()) if are_siblings(one, writer) and not one.appends]:
        with lock:
            if other.scratch >= 0 and writer.fds and (other.writes or is_alone):
                found, rest = posix.fstat(other.scratch), bytes(data)
                offset = found.st_size if writer.appends else posix.lseek(writer.fds[0], 0, os.SEEK_CUR)
                while rest:
                    size = posix.pwrite(other.scratch, rest, offset)
                    rest, offset = rest[size:], offset + size
                if not found.st_mtime_ns:  # That tells that the script has not written through this one.
                    posix.utime(other.scratch, ns=(0, 0))
                writer.has_passed_on = True


def pass_size(path: str, size: int, replayed: dict[int, Handle], through: Handle | None = None) -> None:
    """The script has truncated this file, by its name or `through` one of its handles."""
    for other in [one for one in list(replayed.values()) if path and one.path == path and one is not through]:
        with lock:
            if other.scratch >= 0 and other.writes and other.is_whole and not other.appends:
                was_idle = not posix.fstat(other.scratch).st_mtime_ns
                posix.ftruncate(other.scratch, size)
                if was_idle:
                    posix.utime(other.scratch, ns=(0, 0))
