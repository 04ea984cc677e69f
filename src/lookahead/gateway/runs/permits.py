"""How many runs may be live at one node, and how many of those may guess. It has no clock and does no I/O.

A run shows its cost only as its calls end, long after it was let in. So the bound rests on the runs that the node has
been *carrying*, and rises only while they finish calls at their usual pace. Every part of a call's path reports its
*strain*: how long work waits for it, where 1 is as long as work should ever wait. The worst one sets the bound.
journal/overload-only-queues.md has the figures.
"""

from __future__ import annotations

import math
from collections import Counter
from collections.abc import Mapping
from typing import NamedTuple

LEAST = 32  # So that a few heavy runs, or a flood of requests, cannot shut out all others.
ON_TRUST = 256  # Runs whose cost is not known yet, for a node that has a whole core to spare.
LEAST_GUESSING = 16
_FEW = 8  # So few runs show no pace.
CARRYING_SECONDS = 10.0  # About how long a run takes to show its cost, unless its calls end sooner.
_CALLS_TO_SHOW = 2
_RISING_SECONDS, _FADING_SECONDS = 1.0, 3.0  # Load is believed sooner than relief.
_FULL_CORE = 0.9
GAIN_WHEN_BUSY = 0.25  # Work batches by itself as the load rises, so even a full core may carry some more.
_SHED_FROM, _SHED_ALL = 0.8, 4.0  # Between these strains, ever fewer runs may guess.
_AT_EASE = 0.5  # A strain.
_WARY_SECONDS = 15.0  # For about so long after strain, less is taken on trust.
_MOST_STORE_STRAIN = 1.5  # A failover says nothing about the load, and must not be remembered for long.
_BUSY_STORE = 0.3  # The store does not say how busy it is. It counts as full at this strain beyond its usual one.
_USUAL_STORE_SECONDS = 600.0
_CROWDING_FROM, MOST_BACKLOG = 0.6, 2.0  # A backlog costs nothing while all nodes are less busy than that.
_PACE_SECONDS, _USUAL_SECONDS = 2.0, 60.0
_LULL = 0.75  # Of the usual pace.
_MOSTLY = 0.8  # Of the live runs. Taking over a lost gateway's does not come to that.
_SHOWING_SECONDS = 35.0  # Longer than most calls.
_FIRST_PACE = 0.012  # Calls a second for each run, which is expected of runs that have shown nothing yet.
_NO_PACE = 0.005  # So that runs which hardly ever call come to count as usual.


class Reading(NamedTuple):
    """What a node has seen over a short time."""

    seconds: float
    runs: int  # That are live.
    finished: int = 0  # Calls whose results have been saved and used.
    busy: float = 0.0  # These two are as in `Effort`, for the worst of this gateway, the runners and the relays.
    strain: float = 0.0
    store_strain: float = 0.0
    backlog: float = 0.0  # The guesses that wait at all gateways, for each call in flight.
    programs: Mapping[str, int] = {}  # The live runs of each.
    others_full: bool = False  # Most other gateways have no permit left.


def towards(old: float, new: float, steps: float) -> float:
    return new + (old - new) * math.exp(-steps)


class Permits:
    def __init__(self) -> None:
        self.most: float = LEAST  # Live runs.
        self.strain = 0.0
        self._busy = self._crowding = self._wariness = self._carried = self._pace = 0.0
        self._usual_pace, self._usual_store = _FIRST_PACE, 0.0
        self._usual_programs: Counter[str] = Counter()  # The runs that last kept that pace.
        self._others_for = 0.0  # The seconds for which nearly all live runs have been others than those.
        self._ceiling: float = ON_TRUST  # The bound when work was last finishing as usual.

    def observe(self, reading: Reading) -> None:
        seconds, runs = reading.seconds, reading.runs
        strain = min(_SHED_ALL, max(reading.strain, min(_MOST_STORE_STRAIN, reading.store_strain)))
        self.strain = towards(self.strain, strain, seconds / self._memory(self.strain, strain))
        busy = max(reading.busy, self._store_busy(reading))
        self._busy = towards(self._busy, busy, seconds / self._memory(self._busy, busy))
        # Guesses that wait, for whatever reason, show that further runs would only add to the cost of a busy node.
        fullness = min(1.0, max(0.0, (self._busy - _CROWDING_FROM) / (_FULL_CORE - _CROWDING_FROM)))
        crowding = fullness * min(MOST_BACKLOG, reading.backlog)
        self._crowding = towards(self._crowding, crowding, seconds / self._memory(self._crowding, crowding))
        worst = max(self.strain, self._crowding)
        self._wariness = max(min(1.0, worst), towards(self._wariness, 0.0, seconds / _WARY_SECONDS))
        is_lull = self._note_pace(reading)
        shown = max(seconds / CARRYING_SECONDS, reading.finished / (_CALLS_TO_SHOW * max(1, runs)))
        self._carried = towards(self._carried, runs, shown)
        idle = max(0.0, 1 - self._busy / _FULL_CORE)
        gain = min(1.0, max(GAIN_WHEN_BUSY, 2 * idle)) if worst < 1 else GAIN_WHEN_BUSY
        # A gateway that has just come back is idle, whatever keeps the others full.
        on_trust = ON_TRUST * idle * (1 - max(self._wariness, reading.others_full * min(1.0, reading.backlog)))
        most = self._carried * (1 + gain * (1 - worst)) + on_trust
        if reading.store_strain >= 1:
            most = min(most, self.most)
        elif is_lull:
            most = min(most, self._ceiling)
        elif runs > _FEW:  # Each finished call earns a permit. Runs that hardly ever call earn them only slowly.
            earned = reading.finished + on_trust * seconds / CARRYING_SECONDS
            most = min(most, self._ceiling + earned)
            self._ceiling = max(most, min(self._ceiling, ON_TRUST * (1 - self._wariness)))
        else:
            self._ceiling = max(most, ON_TRUST)
        self.most = max(LEAST, most)

    @property
    def is_at_ease(self) -> bool:
        return self.strain < _AT_EASE and self._busy < _FULL_CORE

    def room(self, runs: int) -> int:
        """Return how many new runs may start beside so many live ones."""
        return max(0, int(self.most) - runs)

    def guessing(self, runs: int) -> int:
        """Return how many of the live runs may start guesses."""
        share = min(1.0, (_SHED_ALL - self.strain) / (_SHED_ALL - _SHED_FROM))
        return min(runs, max(LEAST_GUESSING, int(share * runs)))

    def _store_busy(self, reading: Reading) -> float:
        """A store that is slow under few runs, or always, has a slow disk or far replicas, and may not be busy."""
        if strain := min(1.0, reading.store_strain):
            is_telling = reading.runs <= 2 * LEAST or strain < self._usual_store
            memory = CARRYING_SECONDS if is_telling else _USUAL_STORE_SECONDS
            self._usual_store = towards(self._usual_store, strain, reading.seconds / memory)
        return min(1.0, _FULL_CORE * (reading.store_strain - self._usual_store) / _BUSY_STORE)

    def _note_pace(self, reading: Reading) -> bool:
        """Tell whether runs are finishing far fewer calls than usual, and so cost less than they are going to."""
        pace = reading.finished / reading.seconds / max(1, reading.runs)
        self._pace = towards(self._pace, pace, reading.seconds / _PACE_SECONDS)
        if reading.runs <= _FEW:
            self._usual_pace, self._others_for = _FIRST_PACE, 0.0
            return False
        # The pace of a few runs says little of many more, or of another program's. Those have only to show their own.
        programs = Counter(reading.programs)
        are_others = (programs - self._usual_programs).total() > _MOSTLY * reading.runs
        self._others_for = self._others_for + reading.seconds if are_others else 0.0
        if self._others_for >= _SHOWING_SECONDS:
            self._usual_pace = self._pace
        memory = CARRYING_SECONDS if self._pace > self._usual_pace else _USUAL_SECONDS
        self._usual_pace = towards(self._usual_pace, self._pace, reading.seconds / memory)
        if self._pace >= self._usual_pace:
            self._usual_programs = programs
        return self._pace + _NO_PACE < _LULL * self._usual_pace

    @staticmethod
    def _memory(old: float, new: float) -> float:
        return _RISING_SECONDS if new > old else _FADING_SECONDS
