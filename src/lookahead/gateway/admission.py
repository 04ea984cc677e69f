"""Which queued runs the quotas can feed. The others stay queued, where they hold no process and no memory.

A quota is full when needed calls, in flight or waiting, are a little more than its slots, or when they wait long.
Guesses do not count, since they give way. A full quota still lets in the runs of whoever has less than a fair part
of it, so that a newcomer does not wait for another's long runs to end.
"""

from __future__ import annotations

import math
import time
from collections import Counter
from collections.abc import Container, Sequence
from typing import NamedTuple

from lookahead.core.quotas import base_of
from lookahead.gateway.peers import Peers
from lookahead.gateway.programs import Program, Programs
from lookahead.store.turns import Line, Turns

_OVERFILL = 1.1  # So that a call is ready for each slot that comes free.
_LONG_WAIT_SECONDS = 2.0  # The provider, or a limit by the minute, is giving less than the slots would.
_START_SECONDS = 3.0  # For so long, a new script that has not yet needed a quota is expected to.
_UNSEATED = 16  # Under a limit by the minute, so many runs may wait at a gateway for their seats.


class Room(NamedTuple):
    runs: int  # That this gateway may add.
    slots: float  # Of the whole quota.


class _Starting(NamedTuple):
    program: Program
    needed: Container[str | None] = ()  # The quotas that it has needed so far.
    until: float = math.inf


class Crowd:
    """The lines that may need one quota, while turns are dealt."""

    def __init__(self, room: Room, lines: Sequence[Line]) -> None:
        self._room = room.runs
        self._going = Counter({line: line.running + line.returning for line in lines})
        self._size = max(1, min(room.slots, self._going.total()))
        self._owners: Counter[tuple[int, str]] = Counter()
        self._programs = Counter(line.owner for line in lines)
        self._submitters = Counter(priority for priority, _ in self._programs)
        self._wanted: Counter[int] = Counter()
        for line in lines:
            self._owners[line.owner] += self._going[line]
            self._wanted[line.priority] += line.running + line.queued

    def admits(self, line: Line) -> bool:
        if line not in self._going or self._room > 0:
            return True
        left = self._size - sum(wanted for priority, wanted in self._wanted.items() if priority > line.priority)
        part = left / self._submitters[line.priority]
        return self._owners[line.owner] < part or self._going[line] + 1 <= part / self._programs[line.owner]

    def add(self, line: Line) -> None:
        if line in self._going:
            self._room -= 1
            self._going[line] += 1
            self._owners[line.owner] += 1


class Admission:
    def __init__(self, peers: Peers, boot: str) -> None:
        self._peers, self._boot, self._turns = peers, boot, Turns()
        self.programs = Programs()
        self._starting: dict[object, _Starting] = {}  # Runs whose demand the quotas may not show yet.

    def expect(self, run: object, program: Program) -> None:
        self._starting[run] = _Starting(program)

    def started(self, run: object, needed: Container[str | None]) -> None:
        if starting := self._starting.get(run):
            self._starting[run] = _Starting(starting.program, needed, time.monotonic() + _START_SECONDS)

    def forget(self, run: object) -> None:
        self._starting.pop(run, None)

    def has_room(self, program: str, arriving: int) -> bool:
        """For one more run, beside so many submits that are under way."""
        known = self.programs[program]
        return all(
            room.runs > arriving for quota, room in self._rooms(one_by_one=True).items() if known.may_need(quota)
        )

    def deal(self, lines: Sequence[Line], most: int) -> Counter[Line]:
        crowds = [
            Crowd(room, [line for line in lines if self.programs[line.program].may_need(quota)])
            for quota, room in self._rooms().items()
        ]

        def admit(line: Line) -> bool:
            if not all(crowd.admits(line) for crowd in crowds):
                return False
            for crowd in crowds:
                crowd.add(line)
            return True

        return self._turns.deal(lines, most, admit)

    def _rooms(self, one_by_one: bool = False) -> dict[str, Room]:
        """Each gateway takes only its part of what is free, unless it adds runs slowly enough for others to hear."""
        now = time.monotonic()
        self._starting = {run: each for run, each in self._starting.items() if each.until > now}
        others = [other.report for other in self._peers.members if other.state == "live" and other.boot != self._boot]
        gateways = 1 + sum(not other.draining for other in others)
        rooms: dict[str, Room] = {}
        for share in self._peers.shares:
            quota = share.pool.quota
            demand = self._peers.hub.gates[quota].demand()
            if demand.oldest_wait > _LONG_WAIT_SECONDS:
                runs = 0
            elif share.pool.kind == "slots":
                wants = [other.wants[share.name] for other in others if share.name in other.wants]
                free = _OVERFILL * share.pool.total - demand.needed - demand.waiting - sum(it.needed for it in wants)
                starting = sum(
                    base_of(quota) not in each.needed and each.program.may_need(quota)
                    for each in self._starting.values()
                )
                runs = math.ceil(free / gateways) - starting
                if one_by_one:
                    scripts = demand.seats + demand.runs_waiting + sum(it.scripts for it in wants)
                    runs = max(runs, share.pool.total - scripts)
            else:
                runs = _UNSEATED - demand.runs_waiting
            room = Room(runs, share.pool.total if share.pool.kind == "slots" else math.inf)
            rooms[quota] = Room(*map(min, room, rooms.get(quota, room)))  # type: ignore[arg-type]
        return rooms
