"""What one gateway may spend of one team's budget. It has no clock and does no I/O.

The store *grants* each gateway a part of what is left, and the grants never add up to more than that. A call starts
only while the gateway's unreported spending, with the most that its open calls can cost, is within its grant. So the
grant covers all that a gateway may have spent when it is lost, and the store then counts it as spent.
"""

from __future__ import annotations

import math
from typing import NamedTuple

from lookahead.core.budgets import TOKENS, Balance

GRANT_SECONDS = 25.0
"""A grant that is not renewed lapses after this long, before the store could stop counting it."""

_NEEDED_ONLY = 0.1  # The last part of a budget, which no guess may use.


class Amount(NamedTuple):
    """It is kept in both units, since a budget may be set or changed while calls are open."""

    tokens: float = 0.0
    money: float = 0.0

    def plus(self, other: Amount, sign: int = 1) -> Amount:
        return Amount(self.tokens + sign * other.tokens, self.money + sign * other.money)


class Account:
    """Call `bid` to begin a report to the store, and give its answer to `confirm`."""

    def __init__(self) -> None:
        self.balance: Balance | None = None  # No call starts until the store has said whether there is a budget.
        self._open = self._open_guesses = Amount()
        self._open_calls = 0
        self._unreported = self._reporting = Amount()
        self._grant, self._lapses_at = 0.0, -math.inf
        self._left = 0.0  # Of the budget at the last report, without the grants of other gateways.

    def measure(self, amount: Amount) -> float:
        """Return an amount in the unit of the budget."""
        budget = self.balance and self.balance.budget
        return amount.money if budget and budget.unit != TOKENS else amount.tokens

    def room(self, now: float) -> float:
        """Return what is left of the grant. A needed call may start if that is above 0."""
        if self.balance and not self.balance.budget:
            return math.inf
        return self._grant - self._committed() if now < self._lapses_at else 0.0

    def room_for_guesses(self) -> float:
        """Return how much more guesses may take, given a grant. They leave as much free as they have set aside."""
        if not self.balance or not self.balance.budget:
            return math.inf
        free = self._left - self._committed() - _NEEDED_ONLY * self.balance.budget.amount
        return max(0.0, free - self.measure(self._open_guesses)) / 2

    def open(self, most: Amount, is_guess: bool) -> None:
        """Set aside the most that a call can cost."""
        self._count(most, is_guess, 1)

    def close(self, most: Amount, is_guess: bool) -> None:
        self._count(most, is_guess, -1)

    def spend(self, cost: Amount) -> None:
        self._unreported = self._unreported.plus(cost)

    def bid(self, needed: float, guesses: float, gateways: int) -> tuple[float, float]:
        """Return the least and the most that the next grant may be, if calls for these amounts are waiting.

        What the grant has beyond the least is given up from this moment.
        """
        self._reporting, self._unreported = self._unreported, Amount()
        reporting, set_aside = self.measure(self._reporting), self.measure(self._open)
        free = max(0.0, self._left - self._committed())
        slack = min(set_aside / 4 + 2 * reporting, free / (2 * gateways))  # So that most calls wait for no report.
        most = set_aside + needed + min(guesses, self.room_for_guesses()) + slack
        least = max(set_aside, min(self._grant - reporting, most, set_aside + free))
        self._grant = min(self._grant, reporting + least)
        return least, most

    def confirm(self, balance: Balance, grant: float, asked_at: float) -> None:
        self.balance, self._grant, self._lapses_at = balance, grant, asked_at + GRANT_SECONDS
        self._reporting = Amount()
        if balance.budget:
            self._left = balance.budget.amount - balance.spent - (balance.granted - grant)
            self._grant = min(grant, self._left)  # An operator may have lowered the budget.

    def _committed(self) -> float:
        return self.measure(self._open) + self.measure(self._unreported) + self.measure(self._reporting)

    def _count(self, most: Amount, is_guess: bool, sign: int) -> None:
        self._open_calls += sign
        self._open = self._open.plus(most, sign)
        if is_guess:
            self._open_guesses = self._open_guesses.plus(most, sign)
        if not self._open_calls:  # Sums of money leave a remainder.
            self._open = self._open_guesses = Amount()
