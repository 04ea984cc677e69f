"""A run's tokens by model, and their cost by the operator's table of prices. No price is built in."""

from __future__ import annotations

import math
from collections import defaultdict
from collections.abc import Sequence
from typing import TYPE_CHECKING, Any, NamedTuple

from lookahead.core.errors import UsageError
from lookahead.core.prices import KINDS, Prices, prices_in, read_prices
from lookahead.core.settings import state_folder
from lookahead.report.summary import used

if TYPE_CHECKING:
    from lookahead.core.config import Config
    from lookahead.core.login import Login
    from lookahead.store.record import Span

HEADINGS = ("Model", "Calls", "Input", "Cached input", "Cache write", "Output", "Estimated", "Cost")


class Charge(NamedTuple):
    """What a run's calls to one model came to."""

    model: str
    calls: int
    tokens: dict[str, int]  # As the server stated them, by `KINDS`.
    estimated: int  # The tokens of calls whose usage was not stated by kind. They have no price.
    cost: float | None  # None if the table lacks a price that it needs, or no usage was stated.
    unused_cost: float | None  # The part of that which went on guesses that the script did not use.


class Bill(NamedTuple):
    charges: list[Charge]
    currency: str
    path: str  # Of the table of prices.
    fault: str = ""  # Why that could not be read.

    def rows(self) -> list[tuple[str, ...]]:
        """Return the cells under `HEADINGS`."""
        rows = []
        for charge in self.charges:
            counts = (f"{count:,}" for count in (charge.calls, *charge.tokens.values(), charge.estimated))
            rows.append((charge.model or "(not known)", *counts, self._money(charge.cost)))
        return rows

    def remarks(self) -> list[str]:
        """Say what it all cost, and what that leaves out."""
        priced = [charge for charge in self.charges if charge.cost is not None]
        is_whole = len(priced) == len(self.charges) and not any(charge.estimated for charge in priced)
        said = []
        if priced:
            total, unused = sum(it.cost or 0.0 for it in priced), sum(it.unused_cost or 0.0 for it in priced)
            guesses = f", of which {self._money(unused)} went on unused guesses" if unused else ""
            said.append(f"It cost {'' if is_whole else 'at least '}{self._money(total)}{guesses}.")
        if self.fault:
            said.append(self.fault)
        elif lacking := [it.model for it in self.charges if it.cost is None and it.model and any(it.tokens.values())]:
            said.append(f"To see the cost of {', '.join(lacking)}, give each kind of token a price in {self.path}.")
        if any(charge.estimated for charge in self.charges):
            said.append("Estimated tokens have no price: their calls were cut off, or stated no input and output.")
        return said

    def as_json(self) -> list[dict[str, Any]]:
        return [
            {"model": it.model or None, "calls": it.calls, **it.tokens, "estimated": it.estimated}
            | {"cost": it.cost, "currency": None if it.cost is None else self.currency}
            for it in self.charges
        ]

    def _money(self, amount: float | None) -> str:
        if amount is None:
            return ""
        decimals = max(2, 2 - math.floor(math.log10(amount))) if amount else 2  # At least three digits.
        return f"{amount:,.{decimals}f} {self.currency}"


def prices_path(cluster: Config | Login | None) -> str:
    """Return `$LOOKAHEAD_PRICES`, or else the path of prices.toml beside cluster.toml or in the state folder."""
    folder = getattr(cluster, "folder", None) or state_folder()
    return prices_in(folder)


def bill_of(spans: Sequence[Span], path: str, text: str | None = None) -> Bill:
    """Add up a run's tokens, and price them by the table at this path, which is read anew each time."""
    by_model = defaultdict(list)
    for span in spans:
        if span.tokens:
            by_model[span.model].append(span)
    try:
        prices, fault = read_prices(path, text), ""
    except UsageError as error:
        prices, fault = Prices({}), str(error)
    charges = []
    for model, calls in sorted(by_model.items()):
        tokens, unused = _tokens(calls), _tokens([span for span in calls if not used(span)])
        cost = prices.cost(model, [*tokens.values()]) if any(tokens.values()) else None
        unused_cost = None if cost is None else prices.cost(model, [*unused.values()])
        estimated = sum(span.tokens for span in calls if not span.usage)
        charges.append(Charge(model, len(calls), tokens, estimated, cost, unused_cost))
    return Bill(charges, prices.currency, path, fault)


def _tokens(spans: Sequence[Span]) -> dict[str, int]:
    return {kind: sum(span.usage[place] for span in spans if span.usage) for place, kind in enumerate(KINDS)}
