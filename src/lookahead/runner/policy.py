"""Which of the calls that a shadow has found are worth starting. No I/O."""

from __future__ import annotations

from collections.abc import Container

from lookahead.core.messages import Call

SURE = 0.95
CHEAP_FLOOR = 0.2
"""The least odds for a call that counts against no quota, in a run whose costly calls do."""
COSTLY_FLOOR = 0.3
KEEP_FLOOR = 0.1
"""A guess that is under way is dropped only below this."""
WASTE = 0.2
"""Wrong guesses may be expected to add this share to the time of the calls that the run needs."""


class Policy:
    def __init__(self) -> None:
        self._has_quotas = False
        self._needed = 0
        self._wasted = 0.0  # In calls.

    def is_costly(self, call: Call) -> bool:
        self._has_quotas |= call.quota is not None
        return call.quota is not None or not self._has_quotas

    def needed(self, call: Call) -> None:
        self._needed += self.is_costly(call)

    def wasted(self, call: Call, share: float) -> None:
        """A guess was wrong, after running for this share of a call's usual time."""
        self._wasted += share * self.is_costly(call)

    def choose(
        self, wanted: dict[str, tuple[Call, float]], foreseen: float, started: Container[str]
    ) -> dict[str, float]:
        """The calls to have under way, in program order. `foreseen` more are expected, but cannot start yet."""
        costly = {key: odds for key, (call, odds) in wanted.items() if self.is_costly(call)}
        room = WASTE * (self._needed + sum(costly.values()) + foreseen) - self._wasted
        chosen = set()
        for key in sorted(costly, key=lambda key: (key not in started, -costly[key])):
            risk = 1 - costly[key]
            if costly[key] >= (KEEP_FLOOR if key in started else SURE) or (
                costly[key] >= COSTLY_FLOOR and risk <= room
            ):
                chosen.add(key)
                room -= risk
        return {
            key: odds
            for key, (_, odds) in wanted.items()
            if key in chosen or (key not in costly and odds >= (KEEP_FLOOR if key in started else CHEAP_FLOOR))
        }
