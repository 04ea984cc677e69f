"""Tells whether the workers of a tool may have asked anything of a server, or only computed.

Their calls are not recorded. A tool that only reads, and cannot be skipped, may run again only if they made none.
"""

from __future__ import annotations

import os
import sys

from lookahead.process import forks

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

_SENDS = frozenset({"socket.connect", "socket.sendto", "subprocess.Popen", "os.system", "os.exec", "os.posix_spawn"})
_token: Any = None  # Memory that forks share with the script. Each possible send puts other bytes there.


def state() -> bytes:
    """Return a value that changes whenever a worker may have sent something. Call it before starting one."""
    global _token
    if _token is None:
        import mmap

        _token = mmap.mmap(-1, 8)
        os.register_at_fork(after_in_child=_watch)
    return bytes(_token)


def may_send() -> None:
    """Note that a worker is about to send something, or is a new program that cannot be watched."""
    if _token is not None:
        _token[:] = hash((bytes(_token), os.getpid())).to_bytes(8, signed=True)


def _watch() -> None:
    if forks.unnoticed.thread is None:
        sys.addaudithook(lambda event, _: may_send() if event in _SENDS else None)
