"""How the files were at which a command has looked. Its outcome holds for as long as they stay so.

A *look* is a path with its stamp. Any change to a file moves its time of change, which no program can set.
"""

from __future__ import annotations

import os
import posix
from itertools import takewhile
from stat import S_ISDIR, S_ISLNK

Stamp = tuple[int, ...]


def stamp(path: bytes, is_passage: bool) -> Stamp:
    """Return how a path is, and what it links to. Each fourth number is a time of change, or 0.

    Of a folder that is only a `passage`, it does not matter what comes and goes there.
    """
    found: Stamp = ()
    for look in posix.lstat, posix.stat:
        try:
            status = look(path)
        except OSError as error:
            return *found, 0, 0, error.errno or 0, 0
        is_fixed = is_passage and S_ISDIR(status.st_mode)
        found += status.st_ino, status.st_mode, *((0, 0) if is_fixed else (status.st_size, status.st_ctime_ns))
        if not S_ISLNK(status.st_mode):
            break
    return found


def are_current(looks: dict[bytes, tuple[bool, Stamp]]) -> bool:
    """Tell whether a command that this process started now would find what the early one has found."""
    return _is_environ_true() and all(stamp(path, is_passage) == seen for path, (is_passage, seen) in looks.items())


def _is_environ_true() -> bool:
    """An early command gets `os.environ`, which misses what `os.putenv` or C code has set."""
    import ctypes

    entries = ctypes.POINTER(ctypes.c_char_p).in_dll(ctypes.pythonapi, "environ")
    inherited = set(takewhile(bool, entries)) if entries else set()  # type: ignore[arg-type]
    return inherited == {b"%b=%b" % pair for pair in os.environb.items()}
