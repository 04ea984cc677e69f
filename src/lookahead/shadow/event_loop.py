"""An event loop with no sockets, threads or waiting, on which a library's coroutine runs up to its request."""

from __future__ import annotations

import asyncio
from types import CoroutineType
from typing import Any

from lookahead.core.messages import Head
from lookahead.shadow.iteration import finishers
from lookahead.shadow.state import S
from lookahead.shadow.values import NEVER, Blocked
from lookahead.transport import bridge
from lookahead.transport.answer import Answer


class _Loop(asyncio.BaseEventLoop):
    def __init__(self) -> None:
        super().__init__()
        self._selector, self._now = self, 0.0

    def time(self) -> float:
        return self._now

    def select(self, timeout: float | None) -> list[Any]:
        if timeout is None:
            raise Blocked(NEVER)  # Only something outside could wake it.
        self._now += timeout
        S.tick()
        return []

    def _process_events(self, events: list[Any]) -> None:
        pass

    def _write_to_self(self) -> None:
        pass


class _AnswerAtOnce:
    """As `bridge.AsyncAnswer`. A shadow's exchanges do not block, so it needs no thread."""

    def __init__(self, request: Any, send: Any, classify: Any) -> None:
        self._arguments = request, send, classify

    async def head(self) -> Head:
        answer = Answer(*self._arguments)
        self._pieces = iter(answer)
        return answer.head

    async def read(self) -> bytes:
        return next(self._pieces, b"")

    def close(self) -> None:
        pass


def _run(coroutine: Any) -> Any:
    loop = _Loop()
    try:
        return loop.run_until_complete(coroutine)
    finally:
        loop.close()


def install() -> None:
    bridge.AsyncAnswer = _AnswerAtOnce  # type: ignore[misc,assignment]
    finishers[CoroutineType] = _run
