"""A port that a busy node can still be reached at.

uvloop's own server accepts one connection in each turn of the event loop. When turns are long, callers then give up
and call again faster than they are let in, and the kernel's queue stays full of connections that have ended.
"""

from __future__ import annotations

import asyncio
import errno
import socket
import ssl
from collections.abc import Callable
from contextlib import ExitStack, suppress

HANDSHAKES_A_TURN = 16  # Each costs about a millisecond, so a storm of them leaves most of a turn to live runs.
_BACKLOG = 4096
_ESTABLISHED = b"\x01"  # The first byte of Linux's struct tcp_info.
_REST_SECONDS = 0.25  # When the process is out of descriptors.


class Listener:
    """Listens at every address of `host`. The caller has to speak first, or it waits for a second."""

    def __init__(self, host: str, port: int, make: Callable[[], asyncio.BaseProtocol], tls: ssl.SSLContext | None):
        """Raises `OSError` if the port cannot be had."""
        self._make, self._tls, self._loop = make, tls, asyncio.get_running_loop()
        self._opening: set[asyncio.Task[None]] = set()
        found = socket.getaddrinfo(host or None, port, type=socket.SOCK_STREAM, flags=socket.AI_PASSIVE)
        addresses = dict.fromkeys((each[0], each[4]) for each in found)
        self.sockets: list[socket.socket] = []
        with ExitStack() as opened:
            for family, address in addresses:
                try:
                    listening = socket.create_server(address, family=family, backlog=_BACKLOG)
                except OSError as error:
                    # A name may have an IPv6 address on a kernel without IPv6.
                    if error.errno != errno.EAFNOSUPPORT or all(other == family for other, _ in addresses):
                        raise
                else:
                    self.sockets.append(opened.enter_context(listening))
            opened.pop_all()
        for listening in self.sockets:
            # A knock (see `core.presence`) sends nothing, so it is seen only once it has ended, and costs no handshake.
            listening.setsockopt(socket.SOL_TCP, socket.TCP_DEFER_ACCEPT, 1)
            listening.setblocking(False)
            self._listen(listening)

    def close(self) -> None:
        """Accept no more. Connections that are open stay so."""
        for listening in self.sockets:
            self._loop.remove_reader(listening)
            listening.close()
        self.sockets = []
        for task in self._opening:
            task.cancel()

    def _listen(self, listening: socket.socket) -> None:
        if listening in self.sockets:
            self._loop.add_reader(listening, self._accept, listening)

    def _accept(self, listening: socket.socket) -> None:
        begun = 0
        for _ in range(_BACKLOG):
            try:
                connection, _ = listening.accept()
            except (BlockingIOError, ConnectionError):
                return
            except OSError:
                self._loop.remove_reader(listening)
                self._loop.call_later(_REST_SECONDS, self._listen, listening)
                return
            if self._is_given_up(connection):
                connection.close()
                continue
            self._opening.add(task := self._loop.create_task(self._open(connection)))
            task.add_done_callback(self._opening.discard)
            if (begun := begun + 1) == HANDSHAKES_A_TURN:
                return

    def _is_given_up(self, connection: socket.socket) -> bool:
        """Tell whether the caller will send no more, and has left nothing that could be answered."""
        with suppress(OSError):
            if connection.getsockopt(socket.SOL_TCP, socket.TCP_INFO, 1) == _ESTABLISHED:
                return False
            return bool(self._tls) or not connection.recv(1, socket.MSG_PEEK | socket.MSG_DONTWAIT)
        return True

    async def _open(self, connection: socket.socket) -> None:
        with suppress(OSError):
            connection.setsockopt(socket.SOL_TCP, socket.TCP_NODELAY, 1)
            await self._loop.connect_accepted_socket(self._make, connection, ssl=self._tls)
