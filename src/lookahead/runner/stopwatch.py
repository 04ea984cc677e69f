"""A script's time limit. Waiting for quota, a core, a large folder, or a node that is slow or away, does not count."""

from __future__ import annotations

import asyncio
import math
from collections.abc import Callable

from lookahead.core.nodes import SERVING_SECONDS
from lookahead.process import proc


class Stopwatch:
    """It runs from `start` to `stop`, except while the script is queued, and calls `expire` if it reaches the limit."""

    def __init__(self, limit: float | None, expire: Callable[[], None]) -> None:
        self._left, self._expire = limit, expire
        self._loop = asyncio.get_running_loop()
        self._script: int | None = None
        self._is_queued = self._is_moving_files = self.has_expired = False
        self._since = self._credited = 0.0
        self._served_until = math.inf  # Until the gateway first says so.
        self._timer: asyncio.TimerHandle | None = None

    def start(self, script: int) -> None:
        self._script = script
        self._update()

    def queued(self, waiting: bool) -> None:
        self._is_queued = waiting
        self._update()

    def moving_files(self, waiting: bool) -> None:
        """The script has begun or ceased to wait for a part of its folder to be saved or fetched."""
        self._is_moving_files = waiting
        self._update()

    def served(self) -> None:
        """The gateway has said that all is well. Time counts for only a little longer, unless it says so again."""
        self._count()
        self._served_until = self._loop.time() + 2 * SERVING_SECONDS
        self._update()

    def stop(self) -> None:
        self._script = None
        self._update()

    def _count(self) -> None:
        if self._timer and self._left is not None:
            self._timer.cancel()
            self._timer = None
            self._left -= max(0.0, min(self._loop.time(), self._served_until) - self._since)

    def _update(self) -> None:
        if self._left is None or self.has_expired:
            return
        self._count()
        if self._script is None or self._is_queued or self._is_moving_files or self._loop.time() >= self._served_until:
            return
        if self._left <= 0:
            waited = max(self._credited, proc.cpu_seconds(self._script)[1])
            self._left, self._credited = self._left + waited - self._credited, waited
        if self._left <= 0:
            self.has_expired = True
            return self._expire()
        self._since, self._timer = self._loop.time(), self._loop.call_later(self._left + 0.01, self._update)
