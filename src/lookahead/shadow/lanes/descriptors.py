"""Gives a fork open files of its own. It would otherwise share their offsets, and the content of those in memory."""

from __future__ import annotations

import contextlib
import fcntl
import posix
import stat
from collections.abc import Callable

from lookahead.core import memory_files


def fork_apart(fork: Callable[[], int]) -> int:
    """Call `fork`, and return what it does. The copies are made first, since the parent goes on at once."""
    copies: dict[int, int] = {}
    by_inode: dict[int, int] = {}
    for fd in map(int, posix.listdir(folder := f"/proc/{posix.readlink('/proc/self')}/fd")):
        with contextlib.suppress(OSError):  # The listing's own descriptor is closed by now.
            if not stat.S_ISREG((status := posix.fstat(fd)).st_mode):
                continue
            if fcntl.fcntl(fd, fcntl.F_GETFL) & posix.O_ACCMODE == posix.O_RDONLY:
                copies[fd] = posix.open(f"{folder}/{fd}", posix.O_RDONLY)
            elif status.st_ino in by_inode:
                copies[fd] = by_inode[status.st_ino]
            else:
                copies[fd] = by_inode[status.st_ino] = memory_files.create("scratch")
                posix.write(copies[fd], posix.pread(fd, status.st_size, 0))
            posix.lseek(copies[fd], posix.lseek(fd, 0, 1), 0)
    if not (child := fork()):
        for fd, copy in copies.items():
            posix.dup2(copy, fd)
    for copy in set(copies.values()):
        posix.close(copy)
    return child
