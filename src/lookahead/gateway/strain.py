"""How many runs a gateway's one thread can carry, from how late its present ones make it.

Runs beyond that wait in the queue, where any gateway with time to spare claims them. The share of a core that it
uses would be a poor guide: work batches by itself as the load rises, so twice the calls cost far less than double.
"""

from __future__ import annotations

import asyncio
import math
import statistics
import time
from collections.abc import Callable, Sequence

ALWAYS = 50  # So that a few heavy runs, or a flood of requests, cannot shut out all others.
_FULL_SECONDS = 0.01  # When timers are this late, the gateway adds about 0.1 s to a call.
_TELLING = 0.25  # A thread that uses less of a core is late because of other programs, not because of its runs.
_SHRINKING = 0.1  # The most from one observation to the next. With no lateness, its runs may double.
_FADING = 0.85  # Lateness is forgotten slowly, or each lull would let in runs that then stay.
_SATURATED = 0.7  # Only a thread that uses this much of a core is sure to gain from having fewer runs.
_SHED_AFTER, _SHED_SHARE = 6, 0.1  # Observations in a row, of about 0.4 s each, and then this share of the runs.
_TICK_SECONDS, _TICKS = 0.05, 7


class Strain:
    def __init__(self) -> None:
        self._most, self._late = math.inf, 0.0
        self._overloaded = 0  # Observations in a row.
        self._shedding = 0  # Observations for which it takes no run, or it would claim back those that it has let go.
        self.is_slow = False  # Its machine holds it up, as `core.lag` tells, and another gateway's does not.

    async def watch(self, runs: Callable[[], int]) -> None:
        while True:
            began, ran, late = time.monotonic(), time.thread_time(), []
            for _ in range(_TICKS):
                due = time.monotonic() + _TICK_SECONDS
                await asyncio.sleep(_TICK_SECONDS)
                late.append(time.monotonic() - due)
            self.observe(late, (time.thread_time() - ran) / (time.monotonic() - began), runs())

    def observe(self, late: Sequence[float], busy: float, runs: int) -> None:
        """`late` has the seconds by which some timers were, and `busy` the share of a core in use meanwhile."""
        self._late = min(max(statistics.median(late), _FADING * self._late), 2 * _FULL_SECONDS)
        most = runs * (1 + max(-_SHRINKING, 1 - self._late / _FULL_SECONDS))
        self._most = max(ALWAYS, most) if busy > _TELLING else math.inf
        is_overloaded = busy > _SATURATED and statistics.median(late) > 2 * _FULL_SECONDS
        self._shedding = max(0, self._shedding - 1)
        self._overloaded = self._overloaded + 1 if is_overloaded else 0

    def excess(self, runs: int) -> int:
        """How many runs to hand to other gateways."""
        if self.is_slow:
            return runs
        return math.ceil(_SHED_SHARE * runs) if self._overloaded >= _SHED_AFTER and runs > 1 else 0

    def relieved(self) -> None:
        """Runs are leaving, so the load has to be judged afresh."""
        self._overloaded, self._shedding = 0, 2 * _SHED_AFTER

    def room(self, runs: int, enough: int) -> int:
        """For this many more, counted no further than `enough`."""
        if self._shedding or self.is_slow:
            return 0
        return int(max(0, min(enough, self._most - runs)))
