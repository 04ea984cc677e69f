"""Which of the calls that a shadow has found are worth starting. No I/O.

A guess gains the time until its branch is decided. Most branches are decided soon, and a run ends with its
slowest one. So a doubtful call is first left to wait, and needs lower odds the longer it stays undecided.
"""

from __future__ import annotations

from collections.abc import Callable, Container

from lookahead.core.messages import Call

SURE = 0.95
FRESH_FLOOR = 0.8
"""The least odds for a costly call that has just been found."""
LONE_FLOOR, FLOOR_STEP = 0.35, 0.05
"""The same with no sure call under way, when every wait holds up the run, and what each such call adds."""
STALE_FLOOR, LEAST_FLOOR = 0.3, 0.1
"""The floor once patience has run out. Only behind a call that is slow beyond the usual does it fall further."""
PATIENCE = 2.0
"""In typical call times: how long it takes to get from the first floor to the stale one."""
CHEAP_FLOOR = 0.15
"""The least odds for a call that counts against no quota, in a run whose costly calls do."""
KEEP_FLOOR = 0.07
"""A guess that is under way is dropped only below this."""
WASTE = 0.5
"""Wrong guesses may be expected to add this share to the time of the calls that the run needs."""
RESERVE = 0.3
"""The part of that which is kept for likely calls that have waited long."""


def _late_floor(waited: float) -> float:
    """Return the least odds for a call that has waited for so many times the patience."""
    return max(LEAST_FLOOR, STALE_FLOOR * min(1.0, 2 / waited))


class Policy:
    def __init__(self) -> None:
        self._has_quotas = False
        self._needed = 0
        self._wasted = 0.0  # In seconds.
        self._timed, self._seconds = 0, 0.0
        self._found_at: dict[str, float] = {}
        self.look_again: float | None = None  # In how many seconds a call that was passed over may be chosen.

    def is_costly(self, call: Call) -> bool:
        if call.quota is not None and not self._has_quotas:  # The calls so far turn out to be cheap ones.
            self._has_quotas, self._needed, self._wasted, self._timed, self._seconds = True, 0, 0.0, 0, 0.0
        return call.quota is not None or not self._has_quotas

    @property
    def typical(self) -> float:
        """The mean time of a costly call, or 0 before one has ended."""
        return self._seconds / max(1, self._timed)

    def needed(self, call: Call) -> None:
        if self.is_costly(call):
            self._needed += 1

    def took(self, call: Call, seconds: float) -> None:
        if self.is_costly(call):
            self._timed += 1
            self._seconds += seconds

    def wasted(self, call: Call, seconds: float) -> None:
        if self.is_costly(call):
            self._wasted += seconds

    def choose(
        self,
        wanted: dict[str, tuple[Call, float]],
        foreseen: float,
        started: Container[str],
        now: float,
        size_of: Callable[[str], int] = lambda key: 1,
    ) -> dict[str, float]:
        """The calls to have under way, in program order. `foreseen` more are expected, but have not been wanted.

        A guess may save a wait for as long as it holds a slot, so doubtful calls are ranked by their odds against what
        a miss would cost: a call, half of it counted by the size of its request.
        """
        costly = {key: odds for key, (call, odds) in wanted.items() if self.is_costly(call)}
        self._found_at = {key: self._found_at.get(key, now) for key in costly}
        typical = self.typical
        allowed = WASTE * (self._needed + sum(costly.values()) + foreseen)
        room, reserve = allowed - (self._wasted / typical if typical else 0), RESERVE * allowed
        fresh = min(FRESH_FLOOR, LONE_FLOOR + FLOOR_STEP * sum(odds >= SURE for odds in costly.values()))
        chosen, self.look_again = set(), None
        sizes = {key: size_of(key) for key in costly}
        usual = sum(sizes.values()) / max(1, len(sizes))
        risks = {key: (1 - odds) * (1 + sizes[key] / usual) / 2 for key, odds in costly.items()}
        for key in sorted(costly, key=lambda key: (key not in started, risks[key] / (costly[key] or 1e-9))):
            odds = costly[key]
            waited = (now - self._found_at[key]) / (PATIENCE * typical) if typical else 0.0
            floor = fresh + (STALE_FLOOR - fresh) * waited if waited < 1 else _late_floor(waited)
            spare = room - reserve * (1 - min(1.0, waited) * odds)
            if odds >= (KEEP_FLOOR if key in started else SURE) or (odds >= floor and risks[key] <= spare):
                chosen.add(key)
                room -= risks[key]
            elif typical and LEAST_FLOOR <= odds < floor:
                self.look_again = max(0.02, typical / 8)
        return {
            key: odds
            for key, (_, odds) in wanted.items()
            if key in chosen or (key not in costly and odds >= (KEEP_FLOOR if key in started else CHEAP_FLOOR))
        }
