"""Which addresses are harmless, and whether C code has sent on a connection that the runtime knows nothing of."""

from __future__ import annotations

import _socket
import os
from contextlib import suppress
from stat import S_ISSOCK

_TCP_INFO, _SEGMENTS_WITH_DATA = 11, slice(156, 160)
_DNS_PORT = 53
_SYSTEM_SERVICES = ("/run/nscd/", "/run/systemd/", "/var/run/nscd/", "/var/lib/sss/", "/dev/log")
"""The C library looks up names at these, and writes the system's log."""


def is_harmless(family: int, address: object) -> bool:
    """Whether traffic to this address only looks up a name, talks to the kernel or writes the system's log."""
    if family in (_socket.AF_INET, _socket.AF_INET6):
        return isinstance(address, tuple) and address[1] == _DNS_PORT
    if family == _socket.AF_UNIX:
        return isinstance(address, str) and address.startswith(_SYSTEM_SERVICES)
    return family in (_socket.AF_UNSPEC, getattr(_socket, "AF_NETLINK", None))


class Sockets:
    def __init__(self) -> None:
        self._known: dict[int, int] = {}  # By descriptor: the inode of a socket whose sends are accounted for.
        self._sent: dict[int, object] = {}  # By inode: how much each other one had sent.
        self.recorded: set[int | str] = set()  # The ports and paths of servers to which each send is a recorded call.

    def know(self, fd: int) -> None:
        with suppress(OSError, OverflowError):
            self._known[fd] = os.fstat(fd).st_ino

    def have_sent(self) -> bool:
        """Since this was last asked. A connection that has gone may have sent before it went."""
        before, self._sent = self._sent, {}
        with suppress(OSError):
            for fd in map(int, os.listdir("/proc/self/fd")):
                with suppress(OSError):
                    self._look(fd)
        return before != self._sent

    def _look(self, fd: int) -> None:
        status = os.fstat(fd)
        if fd <= 2 or not S_ISSOCK(status.st_mode) or self._known.get(fd) == status.st_ino:
            return
        # Told that it does not block, Python leaves the socket's mode as it is, whatever the default timeout.
        borrowed = _socket.socket(_socket.AF_UNIX, _socket.SOCK_STREAM | _socket.SOCK_NONBLOCK, 0, fd)
        try:
            if not (peer := borrowed.getpeername()):  # One of a pair.
                self._known[fd] = status.st_ino
            elif (peer[1] if isinstance(peer, tuple) else peer) in self.recorded or is_harmless(
                _socket.AF_INET if isinstance(peer, tuple) else _socket.AF_UNIX, peer
            ):
                return
            elif (
                isinstance(peer, tuple)
                and borrowed.getsockopt(_socket.SOL_SOCKET, _socket.SO_TYPE) == _socket.SOCK_STREAM
            ):
                info = borrowed.getsockopt(_socket.IPPROTO_TCP, _TCP_INFO, _SEGMENTS_WITH_DATA.stop)
                self._sent[status.st_ino] = info[_SEGMENTS_WITH_DATA]
            else:
                self._sent[status.st_ino] = object()  # It has no counter.
        finally:
            borrowed.detach()
