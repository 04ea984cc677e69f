"""Gives a resumed script the rest of an answer that a relay is still reading for an earlier script.

Each part is passed on as it comes, since the answer may have no end, or its server may wait for the script to act.
"""

from __future__ import annotations

import asyncio
from collections.abc import Callable, Sequence
from typing import Any

from lookahead.calls.line import Line
from lookahead.calls.recorder import Recorder
from lookahead.core.messages import Arrived, Kept, Part, hung_up
from lookahead.core.nodes import AwaitStream, DropStream


class Sequels:
    def __init__(self, line: Line, recorder: Recorder, send: Callable[[Any], None]) -> None:
        self._line, self._recorder, self._send = line, recorder, send
        self._tasks: dict[str, asyncio.Task[None]] = {}
        self._counts: dict[str, tuple[int, bool]] = {}  # The parts passed on, and whether it is a side effect.

    async def begin(self, key: str, start: Sequence[Part], is_effect: bool, on_cut: Callable[[int], None]) -> bool:
        """Pass on an answer whose `start` is saved, and return True, unless no relay has it.

        `on_cut` is given the number of the next part, should that never come.
        """
        parts = await self._ask(AwaitStream(key, 0, max(1, len(start))))
        if not parts or parts[: len(start)] != list(start):
            return False
        self._pass_on(parts, is_effect, saved=len(start))
        if not parts[-1].last:
            self._tasks[key] = asyncio.create_task(self._follow(key, len(parts), is_effect, on_cut))
        return True

    def leave(self, key: str) -> None:
        """Note that the script has hung up on a call, if it is one of these."""
        if task := self._tasks.pop(key, None):
            task.cancel()
            count, is_effect = self._counts.pop(key)
            self._recorder.parts([hung_up(key, count)], is_effect, lambda: self._line.tell(DropStream(key)))

    def close(self) -> None:
        while self._tasks:
            self._tasks.popitem()[1].cancel()

    async def _follow(self, key: str, count: int, is_effect: bool, on_cut: Callable[[int], None]) -> None:
        while parts := await self._ask(AwaitStream(key, count, count + 1)):
            self._pass_on(parts, is_effect)
            count += len(parts)
            if parts[-1].last:
                break
        else:
            on_cut(count)
        self._tasks.pop(key, None)
        self._counts.pop(key, None)

    async def _ask(self, question: AwaitStream) -> list[Part]:
        return [part._replace(key=question.key) for part in await self._line.ask(question)]

    def _pass_on(self, parts: Sequence[Part], is_effect: bool, saved: int = 0) -> None:
        key, number = parts[-1].key, parts[-1].number
        if not parts[-1].last:
            self._counts[key] = number + 1, is_effect
        if parts[saved:]:
            self._recorder.parts(parts[saved:], is_effect, None)
        for part in parts:
            self._send(Arrived(part))
        self._recorder.after(lambda: self._send(Kept(key, number)))
