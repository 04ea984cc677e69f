"""Carries runs' large data between a runner and the gateways: packs, and the pieces of kept files.

A request goes to the gateway that has the run, and may come twice without harm. A gateway that is busy, or whose store
is down, gives no answer, so it is repeated. Few are in flight, since they share connections with all runs' calls.
"""

from __future__ import annotations

import asyncio
from collections.abc import Callable
from typing import Any

import zstandard

from lookahead.core.channel import Channel
from lookahead.core.messages import Part
from lookahead.core.nodes import FilePiece, FilePieceKept
from lookahead.core.packs import MOST_IN_FLIGHT, PACK_BYTES, FetchPack, PackAnswer, PackRequest, SavePack, reply
from lookahead.runner.stopwatch import Stopwatch

_TURN_SECONDS = 1.0  # A request that takes longer lets another go ahead,
_RETRY_SECONDS = 2.0  # and is repeated this much later.
_BACKLOG_SECONDS = 0.02
_LEVEL = 1


class Courier:
    def __init__(self, channel_of: Callable[[str], Channel | None]) -> None:
        """`channel_of` gives the connection to the gateway that has a run, if one does."""
        self._channel_of = channel_of
        self._turns = asyncio.Semaphore(2 * MOST_IN_FLIGHT)
        self._awaited: dict[tuple[Any, ...], asyncio.Future[Any]] = {}

    async def ask(self, request: FilePiece | PackRequest, receipt: tuple[Any, ...]) -> Any:
        """Send a request until the answer comes whose first fields are `receipt`, and return that."""
        answer = self._awaited[receipt] = asyncio.get_running_loop().create_future()
        try:
            while not answer.done():
                async with self._turns:
                    channel, pause = self._channel_of(request.run), _BACKLOG_SECONDS
                    if channel and channel.backlog < PACK_BYTES and not answer.done():
                        channel.send(request)
                        await asyncio.wait([answer], timeout=_TURN_SECONDS)
                        pause = _RETRY_SECONDS
                await asyncio.wait([answer], timeout=pause)
            return answer.result()
        finally:
            self._awaited.pop(receipt, None)

    def hear(self, message: FilePieceKept | PackAnswer) -> None:
        if (answer := self._awaited.get(message[:4])) and not answer.done():
            answer.set_result(message)


class PackRelay:
    """Serves one script's requests for packs."""

    def __init__(
        self, courier: Courier, run: str, attempt: int, to_script: Callable[[Part], None], stopwatch: Stopwatch
    ) -> None:
        self._stopwatch = stopwatch
        self._courier, self._run, self._attempt, self._to_script = courier, run, attempt, to_script
        self._tasks: set[asyncio.Task[None]] = set()

    def take(self, request: SavePack | FetchPack) -> None:
        """Raises `ValueError` for what the runtime never sends."""
        data = request.data if isinstance(request, SavePack) else None
        if len(bytes.fromhex(request.key)) != 16 or len(memoryview(data or b"")) > PACK_BYTES:
            raise ValueError("a script has sent a malformed pack")
        if len(self._tasks) > 4 * MOST_IN_FLIGHT:
            raise ValueError("a script has sent too many packs at once")
        self._tasks.add(task := asyncio.create_task(self._relay(request.key, data)))
        task.add_done_callback(self._forget)
        self._stopwatch.moving_files(True)

    def close(self) -> None:
        for task in self._tasks:
            task.cancel()

    def _forget(self, task: asyncio.Task[None]) -> None:
        self._tasks.discard(task)
        self._stopwatch.moving_files(bool(self._tasks))

    async def _relay(self, key: str, data: bytes | None) -> None:
        if data is not None:
            data = await asyncio.to_thread(zstandard.compress, data, _LEVEL)
        request = PackRequest(self._run, self._attempt, key, data)
        answer: PackAnswer = await self._courier.ask(request, (*request[:3], data is None))
        content = answer.data and await asyncio.to_thread(zstandard.decompress, answer.data)
        self._to_script(reply(key, content, answer.error))
