"""A script's time limit. Waiting for quota, a core, a large folder, or a node that is slow or away, does not count."""

from __future__ import annotations

import asyncio
import math
from collections.abc import Callable

from lookahead.process import proc

SERVING_SECONDS = 0.25
_LOOKS, _SHORTEST_LOOK, _LONGEST_LOOK = 50, 0.1, 2.0  # At the waits for a core: in one limit, and the seconds between.
_NICENESS = 16  # Its place in `proc.status`.


class CoreWaits:
    """For how long a script has been held up by waits for a core, be they its own, its threads' or its commands'."""

    def __init__(self) -> None:
        self._seen: dict[str, float] = {}

    def take(self, script: int) -> float:
        """Return the longest that any one of them has waited since the last call. A thread's count ends with it."""
        waits, pids, niceness = {}, [script], proc.status(script)[_NICENESS : _NICENESS + 1]
        for pid in pids:
            if proc.status(pid)[_NICENESS : _NICENESS + 1] == niceness:  # A shadow waits by choice.
                for thread in proc.threads(pid):
                    waits[thread] = proc.cpu_seconds(thread)[1]
                    pids += proc.children(thread)
        before, self._seen = self._seen, waits
        return max([0.0, *(seconds - before.get(thread, 0.0) for thread, seconds in waits.items())])


class Stopwatch:
    """It runs from `start` to `stop`, except while the script is queued, and calls `expire` if it reaches the limit."""

    def __init__(self, limit: float | None, expire: Callable[[], None]) -> None:
        self._left, self._expire = limit, expire
        self._loop = asyncio.get_running_loop()
        self._script: int | None = None
        self._is_queued = self._is_moving_files = self.has_expired = False
        self._since, self._looked_at, self._core_waits = 0.0, self._loop.time(), CoreWaits()
        self._look = min(max((limit or 0.0) / _LOOKS, _SHORTEST_LOOK), _LONGEST_LOOK)
        self._served_until = math.inf  # Until it is first told so.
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
        """The script is not waiting for the cluster. Time counts for only a little longer, unless this is repeated."""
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
        if self._left <= 0 or self._loop.time() >= self._looked_at + self._look:
            self._left, self._looked_at = self._left + self._core_waits.take(self._script), self._loop.time()
        if self._left <= 0:
            self.has_expired = True
            return self._expire()
        self._since, self._timer = (
            self._loop.time(),
            self._loop.call_later(min(self._left, self._look) + 0.01, self._update),
        )
