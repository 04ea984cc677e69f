"""The slots that one quota keeps from guesses, for the needed calls of its live runs. It has no clock and does no I/O.

A run's seat is in one of three states. A needed call of the run always puts it back in the first.

    KEPT    No guess may take it.
    ASLEEP  The run has said when it wakes. Guesses may have the seat if they are sure to be out of it by then.
    AWAY    The same, and the run sleeps for longer than even a lost gateway can keep a slot.

A run that is only silent keeps its seat, since even a cancelled guess takes time to leave one. Only seats that are
away may go to the guesses of another gateway. journal/seats.md has the figures.
"""

from __future__ import annotations

import heapq
import math
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from enum import Enum, auto
from itertools import count

from lookahead.quota.limit import SLOWEST_SECONDS

_AWAY_SECONDS = 1.1 * SLOWEST_SECONDS  # With the usual notice, this outlasts the last slots of a lost gateway.


class _State(Enum):
    KEPT = auto()
    ASLEEP = auto()
    AWAY = auto()


@dataclass(slots=True)
class _Seat:
    age: int
    size: int = 1  # Grows to the most needed calls that the run's threads have had at once.
    state: _State = _State.KEPT
    wakes_at: float = math.inf


class Seats:
    def __init__(self) -> None:
        self.total = 0  # The sum over runs of the larger of its seat and its needed calls.
        self._absent = 0  # The part of `total` that is away.
        self.lent_at_home = 0  # The part that guesses may take at this gateway, but at no other.
        self._seats: dict[str, _Seat] = {}
        self._needs: Counter[str] = Counter()  # Each run's needed calls, waiting or in flight.
        self._ages = count()
        # For each state of sleep, a heap of `wakes_at`, which also holds entries that are stale.
        self._alarms: dict[_State, list[tuple[float, str]]] = {_State.AWAY: [], _State.ASLEEP: []}

    def __len__(self) -> int:
        return len(self._seats)

    @property
    def kept(self) -> int:
        """The slots that no guess may take, those of needed calls included."""
        return self.total - self._absent - self.lent_at_home

    def age(self, run: str) -> int:
        """Return a number that is lower for a run that was seated earlier."""
        seat = self._seats.get(run)
        return seat.age if seat else 0

    def needs(self, run: str) -> int:
        """Return how many needed calls a run has, waiting or in flight."""
        return self._needs.get(run, 0)

    def next_recall(self, notice: float) -> float:
        """Return the earliest time at which `advance` may take a seat back."""
        return min((alarms[0][0] for alarms in self._alarms.values() if alarms), default=math.inf) - notice

    # Events.

    def add(self, run: str) -> None:
        self.remove(run)
        self._count(run, -1)
        self._seats[run] = _Seat(next(self._ages))
        self._count(run, 1)

    def remove(self, run: str) -> None:
        self._move(run, _State.KEPT)
        self._count(run, -1)
        self._seats.pop(run, None)
        self._count(run, 1)

    def need(self, run: str, change: int) -> None:
        """Count one more needed call of a run, or one fewer. The run may have no seat."""
        self._move(run, _State.KEPT)
        self._count(run, -1)
        needs = self._needs[run] = self._needs[run] + change
        if seat := self._seats.get(run):
            seat.size = max(seat.size, needs)
        if not needs:
            del self._needs[run]
        self._count(run, 1)

    def sleep(self, run: str, until: float) -> None:
        """Note that a run will make no new call until then. One that has a needed call keeps its seat."""
        if (seat := self._seats.get(run)) and run not in self._needs:
            seat.wakes_at = until
            self._set_alarm(run, _State.AWAY)

    def _set_alarm(self, run: str, state: _State) -> None:
        self._move(run, state)
        heapq.heappush(alarms := self._alarms[state], (self._seats[run].wakes_at, run))
        if len(alarms) > 2 * len(self._seats):
            alarms[:] = sorted((it.wakes_at, name) for name, it in self._seats.items() if it.state is state)

    def _waking(self, state: _State, by: float) -> Iterator[str]:
        """Yield the runs in this state that wake by then, and drop their alarms."""
        alarms = self._alarms[state]
        while alarms and alarms[0][0] <= by:
            wakes_at, run = heapq.heappop(alarms)
            if (seat := self._seats.get(run)) and seat.state is state and seat.wakes_at == wakes_at:
                yield run

    def advance(self, now: float, notice: float) -> None:
        """Make the changes of state that are due. It takes `notice` seconds to get a seat back from a guess."""
        for run in self._waking(_State.AWAY, now + notice + _AWAY_SECONDS):
            self._set_alarm(run, _State.ASLEEP)
        for run in self._waking(_State.ASLEEP, now + notice):
            self._move(run, _State.KEPT)

    def _move(self, run: str, state: _State) -> None:
        if (seat := self._seats.get(run)) and seat.state is not state:
            self._count(run, -1)
            seat.state = state
            self._count(run, 1)

    def _count(self, run: str, sign: int) -> None:
        """Add a run's part to the sums, or take it out of them."""
        seat = self._seats.get(run)
        self.total += sign * max(self._needs.get(run, 0), seat.size if seat else 0)
        if seat and seat.state is _State.AWAY:
            self._absent += sign * seat.size
        elif seat and seat.state is _State.ASLEEP:
            self.lent_at_home += sign * seat.size
