"""How full a node's event loop is. Every node that a call passes through measures this alike, for `permits`."""

from __future__ import annotations

import asyncio
import os
import statistics
import time
from collections.abc import Callable, Iterable
from typing import NamedTuple

from lookahead.core.wire import record
from lookahead.process import proc

_FULL_SECONDS = 0.08  # When timers are this late, a node adds about half a second to a call.
_TELLING = 0.5  # A thread that is idle for more of the time is not late because of its work.
_TICK_SECONDS, _TICKS = 0.05, 7


@record
class Effort(NamedTuple):
    busy: float = 0.0  # The share of the time in which the loop was computing, or waiting for a core.
    strain: float = 0.0  # How long work waits for it, where 1 is as long as work should ever wait.


def typical(efforts: Iterable[Effort]) -> Effort:
    """Return what at least half of these nodes reach. One that is worse than most says little about the load."""
    return Effort(*map(statistics.median_low, zip(*efforts, strict=True)))


def cpu_seconds() -> tuple[float, float]:
    """Return for how long this thread has run, and has waited for a core."""
    return time.thread_time(), proc.cpu_seconds(os.getpid())[1]


class Gauge:
    def __init__(
        self, clock: Callable[[], float] = time.monotonic, cpu: Callable[[], tuple[float, float]] = cpu_seconds
    ) -> None:
        self._clock, self._cpu = clock, cpu
        self.effort = Effort()
        self.late: list[float] = []  # The seconds by which the last timers were.
        self.computing = 0.0  # The share of a core that it used meanwhile.

    @property
    def to_report(self) -> Effort:
        """Return the effort in round figures, so that an idle node's beats repeat themselves."""
        return Effort(round(self.effort.busy, 1), round(self.effort.strain, 1))

    async def watch(self) -> None:
        while True:
            await self.measure()

    async def measure(self, on_tick: Callable[[], None] = lambda: None) -> float:
        """Time a few timers, and return the seconds that this took."""
        began, (ran, queued), late = self._clock(), self._cpu(), []
        for _ in range(_TICKS):
            due = self._clock() + _TICK_SECONDS
            await asyncio.sleep(_TICK_SECONDS)
            late.append(self._clock() - due)
            on_tick()
        seconds, (ran_now, queued_now) = self._clock() - began, self._cpu()
        self.late, self.computing = late, (ran_now - ran) / seconds
        busy = self.computing + (queued_now - queued) / seconds
        usual = statistics.fmean(sorted(late)[:-1])  # One pause, as for a collection, says nothing of the load.
        self.effort = Effort(busy, max(0.0, usual) / _FULL_SECONDS if busy > _TELLING else 0.0)
        return seconds
