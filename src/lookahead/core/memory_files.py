"""Files that are on no disk. conda's builds of Python leave `memfd_create` out of `os`."""

from __future__ import annotations

import os
import sys

_CLOSE_ON_EXEC = 1

if sys.platform == "linux" and not hasattr(os, "memfd_create"):
    import ctypes

    _native = ctypes.CDLL(None, use_errno=True).memfd_create


def create(name: str) -> int:
    if hasattr(os, "memfd_create"):
        return os.memfd_create(name)
    if (fd := int(_native(name.encode(), _CLOSE_ON_EXEC))) < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return fd
