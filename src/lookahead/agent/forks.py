"""Quota slots for the processes that a script starts. Each has a socket of its own to the agent."""

from __future__ import annotations

import asyncio
import socket
from collections.abc import Callable, Coroutine
from contextlib import closing, suppress
from typing import Any, NamedTuple

from lookahead.agent.kin import Kin
from lookahead.core import wire
from lookahead.core.messages import BORROWS, Asleep, Forked, Granted, Heard, Leave, Need
from lookahead.process import proc

_OUR_ADDRESSES = "\0lookahead-"  # At any other, a script could have the agent use what the script may not.


class _Asker(NamedTuple):
    writer: asyncio.StreamWriter | None  # None for the script itself.
    quota: str | None
    pid: int = 0  # 0 for the script itself.
    lenders: tuple[int, ...] = ()  # Its ancestors, if it may borrow their slots.


class Forks:
    """A tool that holds a slot may be waiting for processes that it has started, so one at a time can borrow it."""

    def __init__(self, to_script: Callable[[Any], None], to_gateway: Callable[[Any], None], kin: Kin) -> None:
        self._to_script, self._to_gateway, self._kin = to_script, to_gateway, kin
        self._askers: dict[str, _Asker] = {}
        self._granted: dict[str, Granted] = {}
        self._loans: dict[str, str] = {}  # By borrower: the key of the slot.
        self._tasks: set[asyncio.Task[None]] = set()

    def take(self, message: Any) -> bool:
        """Handle a message from the script or the gateway if it concerns a child, and say whether it did."""
        kind = type(message)
        if kind is Forked:
            if message.address.startswith(_OUR_ADDRESSES):
                self._spawn(self._listen(message.address) if message.listen else self._connect(message.address))
            return True
        if kind is Asleep:
            return bool(self._tasks)  # A child may want the run's seat while the script sleeps.
        if kind is Need and message.key.startswith("slot."):
            self._askers[message.key] = _Asker(None, message.call.quota)
        elif kind is Leave:
            self._forget(message.key)
        elif kind is Granted and message.key in self._askers:
            return self._grant(message)
        return False

    def close(self) -> None:
        self._askers.clear()
        for task in self._tasks:
            task.cancel()

    def _spawn(self, work: Coroutine[Any, Any, None]) -> None:
        task = asyncio.create_task(work)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    async def _connect(self, own_address: str) -> None:
        with suppress(OSError), self._kin.new_socket() as link:
            link.setblocking(False)
            link.bind(own_address)
            link.connect(proc.address_for(own_address.encode()))
            if self._kin.peer(link):
                await self._serve(*await asyncio.open_unix_connection(sock=socket.socket(fileno=link.detach())))

    async def _listen(self, address: str) -> None:
        def accept(stream: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            if pid := self._kin.peer(writer.get_extra_info("socket")):
                self._spawn(self._serve(stream, writer, pid))
            else:
                writer.close()

        with suppress(OSError):
            try:
                with self._kin.new_socket() as listener:
                    listener.bind(address)
                    server = await asyncio.start_unix_server(accept, sock=listener.dup())
            finally:
                self._to_script(Granted(address))
            with closing(server):
                await asyncio.Event().wait()

    async def _serve(self, stream: asyncio.StreamReader, writer: asyncio.StreamWriter, peer: int = 0) -> None:
        reader = wire.reader()
        try:
            with closing(writer), suppress(OSError):
                while data := await stream.read(1 << 16):
                    reader.feed(data)
                    for message in reader:
                        if type(message) is Need:
                            pid = int(message.key.rpartition("-")[2])
                            lenders = (0, *self._kin.ancestors(peer or pid)) if message.key.startswith(BORROWS) else ()
                            self._askers[message.key] = _Asker(writer, message.call.quota, pid, lenders)
                            self._to_gateway(message)
                            self._lend()
                        elif type(message) is Leave:
                            self._leave(message.key, message.unused)
                        elif type(message) is Heard and message.part.key in self._granted:
                            self._to_gateway(message)
                        else:
                            self.take(message)
        finally:
            for key in [key for key, asker in self._askers.items() if asker.writer is writer]:
                self._leave(key)

    def _grant(self, granted: Granted) -> bool:
        writer = self._askers[granted.key].writer
        if writer and granted.key not in self._granted:
            writer.write(wire.pack(granted))
        self._granted[granted.key] = granted
        return writer is not None

    def _lend(self) -> None:
        for key, asker in list(self._askers.items()):
            if key in self._granted or not asker.lenders:
                continue
            for slot in self._granted.keys() - self._loans.values():
                if self._askers[slot].quota == asker.quota and self._askers[slot].pid in asker.lenders:
                    self._loans[key] = slot
                    self._to_gateway(Leave(key, is_lent=True))
                    self._grant(self._granted[slot]._replace(key=key, is_lent=True))
                    break

    def _leave(self, key: str, unused: bool = False) -> None:
        if key in self._askers and key not in self._loans:
            self._to_gateway(Leave(key, unused=unused))
        self._forget(key)

    def _forget(self, key: str) -> None:
        if self._askers.pop(key, None):
            self._granted.pop(key, None)
            self._loans.pop(key, None)
            self._lend()
