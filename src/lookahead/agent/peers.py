"""The agent's end of its shadow's processes: a socket that only they can join."""

from __future__ import annotations

import asyncio
import os
from collections.abc import Callable
from typing import Any

from lookahead.agent.kin import Kin
from lookahead.core import wire
from lookahead.shadow.processes.protocol import Joined

Send = Callable[[Any], None]
"""Passes a message to the script, the gateway or a shadow's process."""


class Peer(asyncio.Protocol):
    """A snapshot, a pass with its workers, or a closed function. It ends when its connection does."""

    def __init__(self, door: Door) -> None:
        self.role, self.snapshot = "", 0
        self._door, self._reader = door, wire.reader()
        self._transport: Any = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = transport
        self._door.peers.add(self)

    def data_received(self, data: bytes) -> None:
        self._reader.feed(data)
        for message in self._reader:
            if type(message) is Joined:
                self.role, self.snapshot = message.role, message.snapshot
            self._door.on_message(self, message)

    def connection_lost(self, exc: Exception | None) -> None:
        self._door.peers.discard(self)
        self._door.on_message(self, None)

    def send(self, message: object) -> None:
        if not self._transport.is_closing():
            self._transport.write(wire.pack(message))

    def close(self) -> None:
        self._transport.abort()


class Door:
    def __init__(self, on_message: Callable[[Peer, Any], None], kin: Kin) -> None:
        """`on_message` gets None when a peer has gone."""
        self.on_message, self._kin = on_message, kin
        self.peers: set[Peer] = set()
        self.address = f"\0lookahead-{os.urandom(12).hex()}"
        self._loop = asyncio.get_running_loop()
        self._joining: set[asyncio.Task[Any]] = set()
        self._socket = kin.new_socket()
        self._socket.setblocking(False)
        self._socket.bind(self.address)
        self._socket.listen(512)
        self._loop.add_reader(self._socket, self._accept)

    def _accept(self) -> None:
        try:
            link, _ = self._socket.accept()
        except OSError:
            return
        if not self._kin.peer(link):
            return link.close()
        task = self._loop.create_task(self._loop.connect_accepted_socket(lambda: Peer(self), link))
        self._joining.add(task)
        task.add_done_callback(self._joining.discard)

    def close(self) -> None:
        self.on_message = lambda peer, message: peer.close()
        self._loop.remove_reader(self._socket)
        self._socket.close()
        for peer in list(self.peers):
            peer.close()
