"""Opens the script's files without costing it its locks.

A process loses its `fcntl.lockf` locks on a file when it closes any descriptor of that file. So a descriptor of a
locked file is kept, and used again, until the lock has gone.
"""

from __future__ import annotations

import fcntl
import os
from _struct import Struct
from contextlib import contextmanager

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Iterator

_FLOCK = Struct("hhqqi4x")  # Kind, whence, start, length and owner, as Linux lays them out.
_ANY_LOCK = _FLOCK.pack(fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0)

_kept: dict[int, tuple[os.stat_result, int]] = {}  # By descriptor: its file, and the flags that it was opened with.


@contextmanager
def opened(path: str | bytes, flags: int, mode: int = 0o600) -> Iterator[int]:
    """The descriptor may be an old one, so use only `pread` and `pwrite` on it."""
    fd = _reuse(path, flags) if _kept else None
    if fd is None:
        fd = os.open(path, flags, mode)
    try:
        yield fd
    finally:
        if _is_locked(fd):
            _kept[fd] = os.fstat(fd), flags
        else:
            os.close(fd)


def _reuse(path: str | bytes, flags: int) -> int | None:
    """Also closes those that are no longer needed."""
    wanted = os.stat(path) if os.path.exists(path) else None
    for fd in list(_kept):
        if (kept := _kept.pop(fd, None)) and _is_still(fd, kept[0]):
            if wanted and kept[1] == flags and os.path.samestat(wanted, kept[0]):
                return fd
            if _is_locked(fd):
                _kept[fd] = kept
            else:
                os.close(fd)
    return None


def _is_still(fd: int, status: os.stat_result) -> bool:
    """The script may have closed every descriptor, and opened something else."""
    try:
        return os.path.samestat(os.fstat(fd), status)
    except OSError:
        return False


def _is_locked(fd: int) -> bool:
    """By any process. Only this form of the question counts the asker's own locks."""
    try:
        return bool(_FLOCK.unpack(fcntl.fcntl(fd, fcntl.F_OFD_GETLK, _ANY_LOCK))[0] != fcntl.F_UNLCK)
    except (AttributeError, OSError):  # It is not Linux.
        return False
