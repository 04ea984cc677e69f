"""Quota slots for the processes that a script forks. Each has a socket of its own to the agent."""

from __future__ import annotations

import asyncio
from contextlib import closing, suppress
from typing import Any

from lookahead.agent.peers import Send
from lookahead.core import wire
from lookahead.core.messages import Forked, Granted, Leave, Need


class Forks:
    def __init__(self, to_gateway: Send) -> None:
        self._to_gateway = to_gateway
        self._askers: dict[str, asyncio.StreamWriter] = {}
        self._tasks: set[asyncio.Task[None]] = set()

    def take(self, message: Any) -> bool:
        """Handle a message from the script or the gateway if it concerns a child, and say whether it did."""
        if type(message) is Forked:
            task = asyncio.create_task(self._serve(message.address))
            self._tasks.add(task)
            task.add_done_callback(self._tasks.discard)
        elif type(message) is Granted and message.key in self._askers:
            self._askers[message.key].write(wire.pack(message))
        else:
            return False
        return True

    def close(self) -> None:
        self._askers.clear()
        for task in self._tasks:
            task.cancel()

    async def _serve(self, address: str) -> None:
        with suppress(OSError):
            stream, writer = await asyncio.open_unix_connection(address)
            with closing(writer):
                try:
                    await self._relay(stream, writer)
                finally:
                    for key in [key for key, asker in self._askers.items() if asker is writer]:
                        del self._askers[key]
                        self._to_gateway(Leave(key))

    async def _relay(self, stream: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        reader = wire.reader()
        while data := await stream.read(1 << 16):
            reader.feed(data)
            for message in reader:
                if type(message) is Need:
                    self._askers[message.key] = writer
                elif type(message) is not Leave or not self._askers.pop(message.key, None):
                    self.take(message)
                    continue
                self._to_gateway(message)
