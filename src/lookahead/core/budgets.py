"""A team's budget: how it is written on a command line, how much of it is spent, and how that and usage are shown."""

from __future__ import annotations

import re
import time
from collections.abc import Mapping
from typing import Any, NamedTuple

from lookahead.core.errors import UsageError

TOKENS = "tokens"
PERIODS = "hour", "day", "week", "month"  # By the calendar, in UTC. A week begins on Monday.
GROUPS = "team", "script", "model"  # By which usage is summed.
_AMOUNT = r"([0-9]{1,15}(?:\.[0-9]+)?)([kKMG](?= |tokens))?"
_BUDGET = re.compile(rf"{_AMOUNT} *([^\s/0-9.,][^/]*?) */ *({'|'.join(PERIODS)})")
_SCALES = {None: 1, "k": 1e3, "K": 1e3, "M": 1e6, "G": 1e9}
_LARGEST = 10**15


class Budget(NamedTuple):
    amount: float
    unit: str  # `TOKENS`, or a currency.
    period: str
    prices: Mapping[str, Mapping[str, float]] = {}  # Those of when it was set, for a gateway that has none of its own.

    def text(self, amount: float) -> str:
        """Return an amount in this budget's unit, for people to read."""
        return f"{amount:,.{0 if self.unit == TOKENS else 2}f} {self.unit}"


def parse_budget(text: str) -> Budget:
    """Read a value of `--budget`, such as `20M tokens/day` or `500 USD/month`."""
    if not (found := _BUDGET.fullmatch(text.strip())):
        raise UsageError(
            f"--budget {text}: write AMOUNT UNIT/PERIOD, such as '20M tokens/day' or '500 USD/month'. "
            f"The period is one of {', '.join(PERIODS)}"
        )
    number, scale, unit, period = found.groups()
    if (amount := float(number) * _SCALES[scale]) > _LARGEST:
        raise UsageError(f"--budget {text}: the amount is at most {_LARGEST:,}. For no limit, write 'none'")
    return Budget(amount, unit, period)


class Balance(NamedTuple):
    """A team's settings, and how its budget stands. Amounts are in the budget's unit."""

    team: str
    weight: float = 1.0
    max_priority: int = 0
    budget: Budget | None = None
    spent: float = 0.0  # In this period, as far as gateways have reported it.
    granted: float = 0.0  # What gateways have set aside for their calls, beyond that.
    lost: float = 0.0  # The part of `granted` that went with lost gateways. It may have been spent.
    ends: float | None = None  # The Unix time at which the next period begins.

    @property
    def is_spent(self) -> bool:
        return self.budget is not None and self.spent + self.lost >= self.budget.amount * (1 - 1e-12)

    @property
    def is_spoken_for(self) -> bool:
        """Whether all of the budget is spent, or set aside for calls that are open or waiting."""
        return self._replace(lost=self.granted).is_spent

    def reason_to_wait(self) -> str:
        """Say why the team's runs wait, or return "" if its budget is not spent."""
        if not (self.budget and self.is_spent):
            return ""
        amount, until = self.budget.text(self.budget.amount), time.strftime("%Y-%m-%d %H:%M", time.gmtime(self.ends))
        return f"its team has spent its budget of {amount} for the {self.budget.period}, which ends at {until} UTC"

    def as_json(self) -> dict[str, Any]:
        described = {"team": self.team, "weight": self.weight, "max_priority": self.max_priority}
        if not self.budget:
            return described | {"budget": None}
        budget = {"amount": self.budget.amount, "unit": self.budget.unit, "period": self.budget.period}
        state = {"spent": self.spent, "lost": self.lost, "is_spent": self.is_spent, "ends": self.ends}
        return described | {"budget": budget | state}


def check_terms(weight: float | None, max_priority: int | None) -> None:
    if weight is not None and not 0.001 <= weight <= 1e6:
        raise UsageError("a team's weight is a number from 0.001 to 1000000")
    if max_priority is not None and abs(max_priority) >= 2**31:
        raise UsageError("a team's highest priority is a whole number between -2**31 and 2**31")


def team_cells(team: Mapping[str, Any]) -> tuple[str, ...]:
    """Return a table's row for `Balance.as_json`."""
    cells = team["team"], f"{team['weight']:g}", str(team["max_priority"])
    if not (state := team["budget"]):
        return *cells, "none", "", ""
    budget = Budget(state["amount"], state["unit"], state["period"])
    spent = budget.text(state["spent"])
    spent += f", and up to {budget.text(state['lost'])} at lost gateways" if state["lost"] else ""
    spent += ": its runs wait" if state["is_spent"] else ""
    return *cells, f"{budget.text(budget.amount)}/{budget.period}", spent, _moment(state["ends"])


def usage_cells(row: Mapping[str, Any], currency: str) -> tuple[str, ...]:
    """Return a table's row for a sum of usage."""
    names = (row[name] or "-" for name in GROUPS if name in row)
    about = "about " if row.get("estimated_tokens") else ""
    tokens = (f"{about * bool(row[name])}{row[name]:,}" for name in ("tokens", "output_tokens", "early_tokens"))
    counts = f"{row['calls']:,}", *tokens
    cost = f"{'at least ' if row['unpriced_tokens'] else ''}{about}{row['cost']:,.2f} {currency}"
    return *names, *counts, "" if row["unpriced_tokens"] == row["tokens"] else cost


def _moment(when: float | None) -> str:
    return time.strftime("%Y-%m-%d %H:%M", time.gmtime(when))
