"""What a provider's rate-limit headers say is left, and whether a guess may have some of it.

A header tells when a limit would be whole again if nothing more were sent. That time pays back only what the provider
had counted so far. What was sent later is paid back afterwards, at the pace at which the limit refills.
"""

from __future__ import annotations

import math
from dataclasses import dataclass
from typing import NamedTuple

from lookahead.dialects.hints import Budget
from lookahead.quota.rates import WINDOW

_TOGETHER = 0.1  # Seconds.
_HEADROOM = 0.25  # Of each limit, which guesses never take.
_MARGIN = 1.25  # On what the runs that depend on it are expected to use before it is whole again.
_MEMORY = 600.0  # Seconds after its reset for which a reading is kept.


class Spent(NamedTuple):
    """Running totals of what this gateway has sent."""

    requests: int = 0
    tokens: int = 0
    input_tokens: int = 0
    output_tokens: int = 0

    def plus(self, tokens: int, output: int) -> Spent:
        """Add a call. `output` is the part of its tokens that the model may write."""
        requests, total, inputs, outputs = self
        return Spent(requests + 1, total + tokens, inputs + tokens - output, outputs + output)


@dataclass(slots=True)
class _Reading:
    kind: int  # Which field of `Spent` it counts.
    limit: float
    remaining: float
    spent: Spent  # When the provider counted.
    resets_at: float
    period: float  # The longest that it has been from a reset.
    refill: float  # In a second.


class Budgets:
    def __init__(self) -> None:
        self._spent = self._settled = Spent()
        self._settled_at = -math.inf
        self._readings: dict[int, dict[str, _Reading]] = {}  # By the key of a `Scope`, and then by name.

    def spend(self, tokens: int, output: int, now: float) -> Spent:
        """Returns what the provider will surely have counted by then. Requests sent together come in any order."""
        if now - self._settled_at > _TOGETHER:
            self._settled, self._settled_at = self._spent, now
        self._spent = self._spent.plus(tokens, output)
        return self._settled.plus(tokens, output)

    def note(self, key: int, budgets: tuple[Budget, ...], spent: Spent, now: float) -> None:
        """A slow answer has old news. Of the latest requests, the one that came first has the most exact."""
        if key not in self._readings:
            known = self._readings.items()
            self._readings = {
                other: its for other, its in known if any(each.resets_at + _MEMORY > now for each in its.values())
            }
        readings = self._readings.setdefault(key, {})
        for budget in budgets:
            old = readings.get(budget.name)
            if old is None or (spent.requests, budget.remaining) >= (old.spent.requests, old.remaining):
                limit = budget.limit or max(budget.remaining + 1, old.limit if old else 0)
                reset = WINDOW if budget.reset is None else budget.reset
                period = max(reset, old.period if old else 1.0)
                used = limit - budget.remaining
                refill = min(limit / period, used / reset) if used > 0 and reset else limit / max(period, WINDOW)
                readings[budget.name] = _Reading(
                    Spent._fields.index(budget.kind), limit, budget.remaining, spent, now + reset, period, refill
                )

    def knows(self, key: int) -> bool:
        return key in self._readings

    def admit(self, key: int, now: float, cost: Spent, calls_a_second: float, gateways: int) -> bool:
        """Keep room for `calls_a_second`. Each of the `gateways` is taken to have spent as much as this one.

        Until the provider has stated the limits for a key, it may share those of any other.
        """
        for each in self._readings[key].values() if key in self._readings else self._all():
            kind = each.kind
            if now >= each.resets_at:
                self._renew(each, now, gateways)
            spent = (self._spent[kind] - each.spent[kind]) * gateways + cost[kind]
            usual = self._spent[kind] / max(1, self._spent.requests)
            # A limit for an hour or a day cannot be kept for runs that will have ended long before.
            expected = _MARGIN * calls_a_second * usual * min(each.resets_at - now, WINDOW)
            if each.remaining - spent < max(_HEADROOM * each.limit, expected):
                return False
        return True

    def next_reset(self, now: float) -> float:
        return min((each.resets_at for each in self._all() if each.resets_at > now), default=math.inf)

    def _all(self) -> list[_Reading]:
        return [each for readings in self._readings.values() for each in readings.values()]

    def _renew(self, old: _Reading, now: float, gateways: int) -> None:
        """Replace a reading whose reset has passed by what the provider would state now."""
        kind = old.kind
        owed = max(0.0, (self._spent[kind] - old.spent[kind]) * gateways - old.refill * (now - old.resets_at))
        owed = min(owed, old.limit)
        old.remaining, old.spent = old.limit - owed, self._spent
        old.resets_at = now + (owed / old.refill if owed else old.period)
