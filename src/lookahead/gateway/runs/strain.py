"""Measures how far a gateway's one thread and its store are behind, for `permits`, and says when runs should leave."""

from __future__ import annotations

import asyncio
import math
import os
import statistics
import time
from collections.abc import Callable, Mapping, Sequence
from typing import Protocol

from lookahead.gateway.runs.permits import Permits, Reading
from lookahead.process import proc

_FULL_SECONDS = 0.08  # When timers are this late, the gateway adds about half a second to a call.
_FULL_SAVE_SECONDS = 1.0
_TELLING = 0.5  # A thread that is idle for more of the time is not late because of its runs.
_UNEVEN_SECONDS = 0.02  # From this lateness on, runs would be better off at a gateway that has fewer.
_SATURATED = 0.7  # Only a thread that uses this much of a core is sure to gain from that.
_SHED_AFTER, _SHED_SHARE = 6, 0.1  # Observations in a row, of about 0.4 s each, and then this share of the runs.
_TICK_SECONDS, _TICKS = 0.05, 7


class Work(Protocol):
    """The part of the gateway that hosts runs."""

    def progress(self) -> tuple[int, int]: ...
    def save_wait(self) -> float: ...
    def backlog(self) -> float: ...
    def programs(self) -> Mapping[str, int]: ...
    def ration_guesses(self) -> None: ...


def _cpu_seconds() -> tuple[float, float]:
    return time.thread_time(), proc.cpu_seconds(os.getpid())[1]


class Strain:
    def __init__(
        self, clock: Callable[[], float] = time.monotonic, cpu: Callable[[], tuple[float, float]] = _cpu_seconds
    ) -> None:
        """`cpu` returns for how long this thread has run, and has waited for a core."""
        self.permits, self._clock, self._cpu = Permits(), clock, cpu
        self._overloaded = 0  # Observations in a row.
        self._shedding = 0  # Observations for which it takes no run, or it would claim back those that it has let go.
        self.is_slow = False  # Its machine holds it up, as `core.lag` tells, and another gateway's does not.

    async def watch(self, work: Work) -> None:
        while True:
            began, (ran, queued) = self._clock(), self._cpu()
            (_, before), late, saving = work.progress(), [], []
            for _ in range(_TICKS):
                due = self._clock() + _TICK_SECONDS
                await asyncio.sleep(_TICK_SECONDS)
                late.append(self._clock() - due)
                saving.append(work.save_wait())
            seconds, (runs, finished) = self._clock() - began, work.progress()
            ran_now, queued_now = self._cpu()
            computing = (ran_now - ran) / seconds
            busy = computing + (queued_now - queued) / seconds
            usual = statistics.fmean(sorted(late)[:-1])  # One pause, as for a collection, says nothing of the load.
            strain = max(0.0, usual) / _FULL_SECONDS if busy > _TELLING else 0.0
            store_strain = statistics.median(saving) / _FULL_SAVE_SECONDS
            reading = Reading(seconds, runs, finished - before, busy, strain, store_strain)
            self.permits.observe(reading._replace(backlog=work.backlog(), programs=work.programs()))
            self.observe(late, computing)
            work.ration_guesses()

    def observe(self, late: Sequence[float], computing: float) -> None:
        """`late` has the seconds by which some timers were, and `computing` the share of a core in use meanwhile."""
        is_overloaded = computing > _SATURATED and statistics.median(late) > _UNEVEN_SECONDS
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
        return 0 if self._shedding or self.is_slow else min(enough, self.permits.room(runs))

    def awaits_permits(self, runs: int) -> bool:
        """Tell whether it has time to spare, and lacks room only because its runs have yet to show their cost."""
        return self.permits.is_at_ease and not (self.permits.room(runs) or self._shedding or self.is_slow)
