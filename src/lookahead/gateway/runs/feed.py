"""How many runs of one line a full quota can feed. It has no clock and does no I/O.

The rule is that of `permits`: the bound rests on the runs that have lately been live, and falls below that while work
waits too long. The work here is the line's sure guesses at all gateways, so every gateway comes to the same bound.
"""

from __future__ import annotations

import math

from lookahead.gateway.runs.permits import CARRYING_SECONDS, GAIN_WHEN_BUSY, towards
from lookahead.store.turns import Line

_FULL = 0.5  # Sure guesses waiting for each slot, at a strain of 1. They keep the slots full between runs' fans.
_NOTICED, _MOST_STRAIN = 0.5, 5.0
_IN_USE = 0.95
_MEMORY_SECONDS = 30.0
_CROWD, _LEAST_CROWD = 1 / 8, 16  # Live runs for each slot, and in all. A few wide runs say nothing of the next.
_GROWING_SECONDS = 5.0
_GAIN_WHEN_DUE = 1.0  # Any faster, and the new runs' first calls would wait for guesses to end.


def strain_of(sure: int, slots: int) -> float:
    return min(_MOST_STRAIN, sure / slots / _FULL)


def is_noticed(strain: float) -> bool:
    return strain >= _NOTICED


def is_crowd(runs: int, slots: int) -> bool:
    return runs >= max(_LEAST_CROWD, _CROWD * slots)


class Feed:
    def __init__(self, line: Line, now: float) -> None:
        self._carried, self._most_queued = float(line.running), line.queued
        self._began = self._seen_at = self._strained_at = now
        self._growing_until, self.has_held = -math.inf, False

    def is_over(self, now: float) -> bool:
        return now > self._strained_at + _MEMORY_SECONDS

    def observe(self, line: Line, strain: float, now: float) -> None:
        self._carried = towards(self._carried, line.running, (now - self._seen_at) / CARRYING_SECONDS)
        self._strained_at = now if is_noticed(strain) else self._strained_at
        if line.queued > self._most_queued:  # The longer it has grown, the less a pause means.
            self._growing_until = now + max(_GROWING_SECONDS, (now - self._began) / 4)
        self._most_queued, self._seen_at = min(max(self._most_queued, line.queued), 2 * line.queued), now

    def most(self, line: Line, strain: float, slots: int, in_use: float, gains_its_wait: bool) -> float | None:
        """Return how many of the line's runs may be live, or None if the quota's needed calls are their only bound.

        `in_use` is the share that has calls in flight, of those slots that guesses may have.
        """
        are_many = is_crowd(line.running, slots)
        # While ever more runs come than the quota can serve, they would wait under Python too.
        if not (gains_its_wait or (are_many and self._seen_at < self._growing_until)):
            return self._carried * (1 + _GAIN_WHEN_DUE) if are_many and self.has_held else None
        self.has_held = True
        most = self._carried * (1 + GAIN_WHEN_BUSY * (1 - strain))
        # Slots idle if its runs do much other work, or have come to calls that nobody foresees.
        return most if in_use >= _IN_USE else max(most, 1 + self._carried * _IN_USE / max(0.01, in_use))
