"""Whose turn it is in the queue. It does no I/O.

A line is the runs of one program, from one submitter, at one priority. Runs that lost their gateway go first. Then
comes the team with the fewest runs going for its weight, within it the highest priority, within that the submitter with
the fewest runs going, and of that submitter's programs the one with the fewest. Ties go to whoever was served longest
ago. Each line is served in order of submission.
"""

from __future__ import annotations

import heapq
import itertools
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import NamedTuple

from lookahead.core.callers import team_of

_Owner = tuple[int, str, str]


class Line(NamedTuple):
    priority: int
    submitter: str
    program: str
    queued: int
    returning: int = 0  # Those of the queued that were running when their gateway went.
    running: int = 0
    oldest: float = 0.0  # When the first of its queued runs was submitted.
    team: str = ""  # It is a part of `program` too.

    @property
    def owner(self) -> _Owner:
        return self.priority, self.submitter, self.team

    @property
    def name(self) -> tuple[int, str, str, str]:
        return *self.owner, self.program


class Turns:
    def __init__(self) -> None:
        self._served: dict[tuple[object, ...], int] = {}  # When each team, owner and line last had a turn here.
        self._clock = itertools.count(1)

    def deal(
        self,
        lines: Sequence[Line],
        most: int,
        admit: Callable[[Line], bool] = lambda _: True,
        weights: Mapping[str, float] | None = None,
        readmit: Callable[[Line], bool] = lambda _: True,
    ) -> Counter[Line]:
        """How many runs to start from each line. `admit` is asked before each turn, and a no passes that line over.

        For a run that has been going before, `readmit` is asked instead. A team that has no weight has 1.
        """
        keys = (key for line in lines for key in ((line.team,), line.owner, line.name))
        self._served = {key: self._served.get(key, 0) for key in keys}
        dealt: Counter[Line] = Counter()
        going: Counter[str] = Counter()
        by_team = defaultdict(list)
        for line in sorted(lines, key=lambda line: (-line.priority, line.oldest)):
            while most and dealt[line] < line.returning and readmit(line):
                dealt[line] += 1
                most -= 1
            going[line.team] += line.running + dealt[line]
            by_team[line.team].append(line)

        def rank(team: str) -> tuple[float, int, str]:
            return going[team] / (weights or {}).get(team, 1.0), self._served[team,], team

        turns = {team: self._turns_within(its_lines, dealt, admit) for team, its_lines in by_team.items()}
        teams = sorted(map(rank, turns))
        while most and teams:
            team = heapq.heappop(teams)[-1]
            if next(turns[team], None):
                most -= 1
                going[team] += 1
                self._served[team,] = next(self._clock)
                heapq.heappush(teams, rank(team))
        return +dealt

    def _turns_within(
        self, lines: Sequence[Line], dealt: Counter[Line], admit: Callable[[Line], bool]
    ) -> Iterator[Line]:
        """Add one run of a team's lines to `dealt` at each step, and yield its line."""
        going: Counter[_Owner] = Counter()
        waiting: defaultdict[_Owner, list[tuple[int, int, float, Line]]] = defaultdict(list)

        def line_up(line: Line) -> None:
            if dealt[line] < line.queued:
                place = line.running + dealt[line], self._served[line.name], line.oldest, line
                heapq.heappush(waiting[line.owner], place)

        def rank(owner: _Owner) -> tuple[int, int, int, float, _Owner]:
            return -owner[0], going[owner], self._served[owner], waiting[owner][0][2], owner

        for line in lines:
            going[line.owner] += line.running + dealt[line]
            line_up(line)
        owners = sorted(map(rank, waiting))
        while owners:
            owner = heapq.heappop(owners)[-1]
            if admit(line := heapq.heappop(waiting[owner])[-1]):
                dealt[line] += 1
                going[owner] += 1
                self._served[owner] = self._served[line.name] = next(self._clock)
                line_up(line)
                yield line
            if waiting[owner]:
                heapq.heappush(owners, rank(owner))


def place(lines: Sequence[Line], own: tuple[int, str, str], ahead: int) -> int:
    """About where a run stands among its team's, counted from 1, if it has `ahead` runs before it in its own line."""
    lines = [line for line in lines if line.team == team_of(own[2])]
    higher = sum(line.queued for line in lines if line.priority > own[0])
    for line in lines:
        if line[:3] == own:
            siblings = [other for other in lines if other.owner == line.owner and other is not line]
            # In each round, those that have waited longer go first.
            ahead += sum(
                min(other.queued, ahead + (other.oldest < line.oldest and not other.running)) for other in siblings
            )
    others: Counter[str] = Counter()
    for line in lines:
        if line.priority == own[0] and line.submitter != own[1]:
            others[line.submitter] += line.queued
    return 1 + higher + ahead + sum(min(queued, ahead) for queued in others.values())
