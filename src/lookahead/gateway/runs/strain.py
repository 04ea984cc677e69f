"""Gathers for `permits` how far each part of a call's path is behind, and says when runs should leave this gateway."""

from __future__ import annotations

import math
import statistics
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Protocol

from lookahead.core.effort import Effort, Gauge
from lookahead.gateway.runs.permits import Permits, Reading

_FULL_SAVE_SECONDS = 1.0
_UNEVEN_SECONDS = 0.02  # From this lateness on, runs would be better off at a gateway that has fewer.
_SATURATED = 0.7  # Only a thread that uses this much of a core is sure to gain from that.
_SHED_AFTER, _SHED_SHARE = 6, 0.1  # Observations in a row, of about 0.4 s each, and then this share of the runs.


class Work(Protocol):
    """The part of the gateway that hosts runs."""

    def progress(self) -> tuple[int, int]: ...
    def save_wait(self) -> float: ...
    def backlog(self) -> tuple[float, bool]: ...
    def programs(self) -> Mapping[str, int]: ...
    def ration_guesses(self) -> None: ...


class Strain:
    def __init__(self, gauge: Gauge | None = None) -> None:
        self.permits, self._gauge = Permits(), gauge or Gauge()
        self._overloaded = 0  # Observations in a row.
        self._shedding = 0  # Observations for which it takes no run, or it would claim back those that it has let go.
        self.is_slow = False  # Its machine holds it up, as `core.lag` tells, and another gateway's does not.

    async def watch(self, work: Work, elsewhere: Callable[[], Iterable[Effort]]) -> None:
        """`elsewhere` gives an effort for each other kind of node that calls pass through. The worst of all counts."""
        gauge, saving = self._gauge, list[float]()
        while True:
            _, before = work.progress()
            saving.clear()
            seconds = await gauge.measure(lambda: saving.append(work.save_wait()))
            runs, finished = work.progress()
            busy, strain = map(max, zip(gauge.effort, *elsewhere(), strict=True))
            store_strain = statistics.median(saving) / _FULL_SAVE_SECONDS
            reading = Reading(seconds, runs, finished - before, busy, strain, store_strain)
            backlog, others_full = work.backlog()
            self.permits.observe(reading._replace(backlog=backlog, programs=work.programs(), others_full=others_full))
            self.observe(gauge.late, gauge.computing)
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
