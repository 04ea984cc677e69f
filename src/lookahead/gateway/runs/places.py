"""Keeps some of the runners' places free for teams that have few runs going. It does no I/O.

A running script is never stopped for another team's, since a resume costs time and may park. So a team's run could wait
for as long as runs last, if others had filled the runners. Instead, the more runs a team has for its weight, the more
places it has to leave free. Teams that always have runs queued settle at their weights, with a tenth to spare.
"""

from __future__ import annotations

from collections import Counter
from collections.abc import Mapping, Sequence

from lookahead.store.turns import Line

SPARE = 0.1
"""The places that stay free, for each run that busy teams have going."""


class Places:
    """The free places, while turns are dealt."""

    def __init__(
        self,
        lines: Sequence[Line],
        weights: Mapping[str, float],
        free: int,
        gateways: int,
        own: Mapping[str, int] | None = None,
    ) -> None:
        """Any team may have the `free` places. Its `own` are on runners that take no other team's runs.

        The other `gateways` may be dealing at the same time.
        """
        self._free, self._gateways = free, gateways
        self._undealt, self._own = free, Counter(own)
        self._going: Counter[str] = Counter()
        for line in lines:
            self._going[line.team] += line.running
        waiting = {line.team: weights.get(line.team, 1.0) for line in lines if line.queued}
        total = sum(waiting.values())
        self._parts = {team: weight / total for team, weight in waiting.items()}
        self._in_all = self._going.total()

    def admits(self, line: Line) -> bool:
        if self._own[line.team] or self._undealt <= 0:
            return bool(self._own[line.team])
        going = self._going[line.team]
        # So many runs would be going if each team that waits had as many as this one, for its weight.
        scale = min(going / self._parts[line.team], 2 * self._in_all)
        # Even a team that is far below its part leaves some, or its first large batch would take them all.
        return not going or min(going, SPARE * max(scale, self._in_all / 2)) <= self._free - 1

    def add(self, line: Line) -> None:
        self._going[line.team] += 1
        self._in_all += 1
        if self._own[line.team]:
            self._own[line.team] -= 1
        else:
            self._undealt -= 1
            self._free -= self._gateways

    def take(self, line: Line) -> bool:
        """Give a line one more place if it may have one, and tell whether it got it."""
        if is_admitted := self.admits(line):
            self.add(line)
        return is_admitted
