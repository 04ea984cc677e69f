"""Lets only as many scripts start at once as the cores can serve, so that those already running keep their pace."""

from __future__ import annotations

import asyncio
import os
from collections import defaultdict, deque
from collections.abc import Callable
from contextlib import ExitStack

_SHADOW_SECONDS = 0.1  # About what a new shadow takes, with two of them to a core.


class Starts:
    def __init__(self, neighbours: int, cores: float) -> None:
        # Two to a core, if only half of this machine's runners are left to use them.
        places = max(2, int(2 * cores) // ((neighbours + 1) // 2))
        self._places, self._pace = asyncio.Semaphore(places), _SHADOW_SECONDS / places
        self._waiting = 0
        self._lines: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)  # By team, so that teams take turns.
        self._shadows: deque[Callable[[], None]] = deque()

    async def place(self, stack: ExitStack, team: str = "") -> int:
        """Wait in line for a place. It is held until every copy of the descriptor is closed: this one by `stack`."""
        self._waiting += 1
        try:
            async with self._lines[team]:
                await self._places.acquire()
        finally:
            self._waiting -= 1
        try:
            watched, held = os.pipe()
        except OSError:
            self._places.release()
            raise
        stack.callback(os.close, held)
        asyncio.get_running_loop().add_reader(watched, self._free, watched)
        return held

    def after_scripts(self, start_shadow: Callable[[], None]) -> None:
        """A shadow costs as much to start as a script, so it gives way while scripts are in line."""
        if not (self._waiting or self._shadows):
            return start_shadow()
        if not self._shadows:
            asyncio.get_running_loop().call_later(self._pace, self._next_shadow)
        self._shadows.append(start_shadow)

    def _next_shadow(self) -> None:
        if not self._waiting:
            self._shadows.popleft()()
        if self._shadows:
            asyncio.get_running_loop().call_later(self._pace, self._next_shadow)

    def _free(self, watched: int) -> None:
        asyncio.get_running_loop().remove_reader(watched)
        os.close(watched)
        self._places.release()
