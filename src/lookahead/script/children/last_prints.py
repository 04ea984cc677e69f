"""Keeps what a local script's commands have printed from dying with it, in the pipes of its relays.

A message that waits in a socket holds each of those pipes, and its target. A shell holds that socket. If the script
dies without a word to it, the shell passes on what is left. On a cluster the keeper does that.
"""

from __future__ import annotations

import _socket
import os
import posix
import sys
from contextlib import suppress

from lookahead.process import descriptors
from lookahead.process.threads import RLock
from lookahead.script.children import pipes
from lookahead.script.files import raw

_MOST_RELAYS = 126  # A message holds 253 descriptors.
_SHELL = 'exec </dev/null >/dev/null 2>&1; cd /; (read line <&4 || exec "$0" -I -S -c "$1") &'
_PASS_ON = """
import _socket, posix, select
fds = memoryview(_socket.socket(fileno=3).recvmsg(1, 2048, _socket.MSG_DONTWAIT)[1][0][2]).cast("i")
for source, target in zip(fds[::2], fds[1::2]):
    data = select.select([source], [], [], 0)[0] and posix.read(source, 1 << 20)
    while data and select.select([], [target], [], 2)[1]:
        data = data[posix.write(target, data[:select.PIPE_BUF]):]
"""


class LastPrints:
    def __init__(self) -> None:
        self._targets: dict[int, int] = {}  # By each relay's pipe.
        self._lock, self._is_held = RLock(), False
        self._fds = [descriptors.keep(end.detach()) for end in _socket.socketpair(_socket.AF_UNIX, _socket.SOCK_DGRAM)]
        waiting, lifeline = os.pipe()
        self._fds.append(descriptors.keep(lifeline))
        pipes.appoint(_SHELL, {3: self._fds[1], 4: waiting}, sys.executable, _PASS_ON, setsid=True)
        posix.close(waiting)

    def hold(self, source: int, target: int) -> None:
        with self._lock:
            self._targets[source] = target
            self._replace_message()

    def drop(self, source: int) -> None:
        with self._lock:
            if self._targets.pop(source, None):
                self._replace_message()

    def dismiss(self) -> None:
        """The script has ended, and its relays have passed everything on."""
        with self._lock, suppress(OSError):
            self._targets.clear()
            self._replace_message()
            for lifeline in self._fds[2:]:
                posix.write(lifeline, b"\n")
            self.close()

    def close(self) -> None:
        """It takes no lock, so a forked child may call it."""
        while self._fds:
            with suppress(OSError):
                descriptors.release(self._fds.pop())

    def _replace_message(self) -> None:
        fds = [fd for pair in list(self._targets.copy().items())[-_MOST_RELAYS:] for fd in pair]
        if self._fds and self._is_held:
            self._is_held = False
            posix.read(self._fds[1], 1)  # This closes the descriptors that came with it.
        if self._fds and fds:
            sender = _socket.socket(_socket.AF_UNIX, _socket.SOCK_DGRAM, 0, self._fds[0])
            try:
                with suppress(OSError), raw.permit:
                    rights = b"".join(fd.to_bytes(4, sys.byteorder) for fd in fds)
                    self._is_held = bool(sender.sendmsg([b"."], [(_socket.SOL_SOCKET, _socket.SCM_RIGHTS, rights)]))
            finally:
                sender.detach()
