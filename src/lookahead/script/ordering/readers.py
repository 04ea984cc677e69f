"""Whether a server on this machine has read a file since it changed, as its time of access tells."""

from __future__ import annotations

import os
import posix
from _io import FileIO
from contextlib import suppress
from stat import S_ISREG

from lookahead.process import open_files
from lookahead.script.ordering.disks import are_local

_FORWARDERS = b"docker", b"rootless", b"conmon", b"pasta", b"passt", b"slirp", b"kubectl", b"socat"
"""How the names of programs begin that hold a port for a container, whose mounts we cannot tell."""


def unread_state(path: str) -> tuple[int, ...] | None:
    """If nobody has read a file since it last changed, return what stays the same until somebody does."""
    with suppress(OSError, ValueError):
        status = posix.stat(path)
        is_unread = S_ISREG(status.st_mode) and status.st_size and status.st_atime_ns < status.st_mtime_ns
        if is_unread and not posix.access(f"{path}-wal", os.F_OK):  # SQLite may read its log alone.
            return status.st_dev, status.st_ino, status.st_mode, status.st_atime_ns
    return None


def notes_reads(path: str) -> bool:
    """Tell whether the kernel sets this file's time of access at our first read after a change."""
    return are_local([path := os.path.realpath(path)]) and _leaves_marks("self", path)


def _leaves_marks(task: int | str, path: str) -> bool:
    """A read leaves none through a mapping, or a mount that is read-only or `noatime`, as a container's may be."""
    with suppress(OSError):
        status, seen = posix.stat(path), f"/proc/{task}/root{path}"
        return (
            os.path.samestat(status, posix.stat(seen))
            and not posix.statvfs(seen).f_flag & (os.ST_NOATIME | os.ST_RDONLY)
            and not mappings(task, status.st_ino)
            and not _read(f"/proc/{task}/comm").startswith(_FORWARDERS)
        )
    return False


def mappings(task: int | str, inode: int) -> list[bytes]:
    """Return the rights of each of a process's mappings of a file. Raises `OSError` if we may not look."""
    return [row[1] for row in map(bytes.split, _read(f"/proc/{task}/maps").splitlines()) if int(row[4]) == inode]


def _read(path: str) -> bytes:
    with FileIO(path) as file:
        return file.readall()


class Readers:
    """The servers on this machine that the script has asked, and whether a file would show that one has read it."""

    def __init__(self) -> None:
        self._processes: dict[int, list[int] | None] = {}  # By port. They are looked for only once that matters.
        self._verdicts: dict[str, tuple[tuple[int, ...], bool]] = {}  # By path, with its `unread_state` then.

    def add(self, port: int) -> bool:
        """Note a server, and return whether it may have read a file that has passed for unread."""
        if port in self._processes:
            return False
        self._processes[port] = None
        passed = [(path, state) for path, (state, is_shown) in self._verdicts.items() if is_shown]
        self._verdicts = {}
        return not all(self.would_show(*one) for one in passed)

    def would_show(self, path: str, state: tuple[int, ...]) -> bool:
        if path not in self._verdicts or self._verdicts[path][0] != state:  # Mapping a file counts as one read.
            self._verdicts[path] = state, notes_reads(path) and all(self._shows(one, path) for one in self._processes)
        return self._verdicts[path][1]

    def _shows(self, port: int, path: str) -> bool:
        if (found := self._processes[port]) is None:
            found = self._processes[port] = open_files.listeners(port)
        path = os.path.realpath(path)
        return bool(found) and all(_leaves_marks(pid, path) and not open_files.hides_reads(pid, path) for pid in found)
