"""The runtime's own descriptors in the script's process, kept out of the script's way.

They have high numbers, so the script's files get the numbers that they would get under Python. A script that closes
descriptors which it did not open, as a daemon does, finds that these are not there.
"""

from __future__ import annotations

import errno
import fcntl
import os
import posix
from contextlib import suppress
from os import close as _close
from os import closerange as _closerange
from os import fstat
from stat import S_ISFIFO, S_ISREG

from lookahead.process import proc

_ROOM = 64
_LOWEST = max(3, min(os.sysconf("SC_OPEN_MAX"), 1024) - _ROOM)
_kept: dict[int, tuple[int, int]] = {}
_locked: list[int] = []  # Copies that stay open.
os.register_at_fork(after_in_child=_kept.clear)  # A child's copies are its own to close.


def keep(fd: int, is_one_of_many: bool = False) -> int:
    """Takes over a descriptor, and returns its new number. Close that with `release`, or as a socket.

    The pipes of a script's children are too many for the usual room, so they may have the upper half of the numbers.
    """
    if fd in _kept and _is_ours(fd):
        return fd
    lowest = min(os.sysconf("SC_OPEN_MAX"), 1024) // 2 if is_one_of_many else _LOWEST
    try:
        high = fcntl.fcntl(fd, fcntl.F_DUPFD_CLOEXEC, lowest)
    finally:
        _close(fd)
    _kept[high] = _identity(high)
    return high


def copy(fd: int) -> int:
    """Return a descriptor of our own for what this one of the script's is now. Then `release_copy` it.

    To close it would drop the script's `lockf` lock on a file. So there it stays open, and is used again.
    """
    identity = _identity(fd)
    for known in _locked:
        if _kept.get(known) == identity and _has_lock(known) and _has_lock(fd):
            return known
    high = fcntl.fcntl(fd, fcntl.F_DUPFD_CLOEXEC, min(os.sysconf("SC_OPEN_MAX"), 1024) // 2)
    _kept[high] = identity
    return high


def release_copy(fd: int) -> None:
    if fd in _locked:
        return
    if S_ISREG(fstat(fd).st_mode) and _has_lock(fd):
        _locked.append(fd)
    else:
        release(fd)


def _has_lock(fd: int) -> bool:
    return b"POSIX" in proc.descriptor_info(fd)


def is_read_by_script(fd: int) -> bool:
    """Whether this is a pipe of which the script has the other end."""
    for other in map(int, posix.listdir("/dev/fd")) if S_ISFIFO(fstat(fd).st_mode) else ():
        with suppress(OSError):
            reads = fcntl.fcntl(other, fcntl.F_GETFL) & os.O_ACCMODE == os.O_RDONLY
            if reads and other not in _kept and _identity(other) == _identity(fd):
                return True
    return False


def release(fd: int) -> None:
    _kept.pop(fd, None)
    _close(fd)


def close(fd: int) -> None:
    """Stands in for `os.close`."""
    if type(fd) is int and fd in _kept and _is_ours(fd):
        raise OSError(errno.EBADF, os.strerror(errno.EBADF))
    _close(fd)


def closerange(low: int, high: int, /) -> None:
    """Stands in for `os.closerange`."""
    for fd in sorted(_kept):
        if low <= fd < high and _is_ours(fd):
            _closerange(low, fd)
            low = fd + 1
    _closerange(low, high)


def replace_reader(fd: int, source: int) -> None:
    """Put `source` behind this descriptor of the script's, and behind each other by which it reads the same pipe."""
    pipe = _identity(fd)
    for other in map(int, posix.listdir("/dev/fd")):
        with suppress(OSError):
            reads = fcntl.fcntl(other, fcntl.F_GETFL) & os.O_ACCMODE == os.O_RDONLY
            if other == fd or (reads and other not in _kept and _identity(other) == pipe):
                posix.dup2(source, other, os.get_inheritable(other))


def _is_ours(fd: int) -> bool:
    """A socket is closed without `release`, and its number may have gone to the script since."""
    try:
        return _identity(fd) == _kept[fd]
    except OSError:
        return False


def _identity(fd: int) -> tuple[int, int]:
    status = fstat(fd)
    return status.st_dev, status.st_ino
