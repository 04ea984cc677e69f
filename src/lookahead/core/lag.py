"""How long a node keeps its work waiting because its machine does not let it run, or its network is slow.

A node that is merely busy is left out: moving its work would only make another node busy. So is a single long stall,
which is over by the time that anything could be moved.
"""

from __future__ import annotations

import asyncio
import time
from collections import deque
from collections.abc import Callable

SLOW_SECONDS = 0.1  # A call passes through a node several times, and waits each time.
_TICK_SECONDS = 0.1
_PERIOD_SECONDS = 0.9
_PERIODS = 5
_BUSY = 0.25  # Of a core.


class Lag:
    def __init__(self) -> None:
        self._waits = deque([0.0] * _PERIODS, _PERIODS)
        self.lasted = 0.0  # Seconds for which the wait has been long, since it was last short for a while.

    @property
    def seconds(self) -> float:
        """Return the mean wait of a message, if it has been long in most of the last few periods, and otherwise 0."""
        median = sorted(self._waits)[_PERIODS // 2]
        return round(median, 2) if median >= SLOW_SECONDS else 0.0

    @property
    def to_report(self) -> float:
        """Return the wait to tell others of, which shows from the first slow period.

        So when all nodes slow down together, none of them finds another that still seems well.
        """
        return self.seconds or (round(self._waits[-1], 2) if self._waits[-1] >= SLOW_SECONDS else 0.0)

    def observe(self, stalls: list[float], seconds: float, cpu_seconds: float, round_trip: float) -> None:
        """Note a period in which timers were late by `stalls`. A message that meets a stall waits for half of it."""
        stalled = 0.0 if cpu_seconds > _BUSY * seconds else sum(stall * stall / 2 for stall in stalls) / seconds
        self._waits.append(wait := stalled + round_trip)
        if wait >= SLOW_SECONDS:
            self.lasted += seconds
        elif max(self._waits) < SLOW_SECONDS:
            self.lasted = 0.0

    async def watch(self, round_trip: Callable[[], float]) -> None:
        """`round_trip` returns the seconds that this node's packets take to the nearest other node and back."""
        while True:
            began, ran, stalls = time.monotonic(), time.process_time(), []
            while (now := time.monotonic()) - began < _PERIOD_SECONDS:
                await asyncio.sleep(_TICK_SECONDS)
                stalls.append(time.monotonic() - now - _TICK_SECONDS)
            self.observe(stalls, now - began, time.process_time() - ran, round_trip())
