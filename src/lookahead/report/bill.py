"""A run's tokens by model, and their cost by the operator's table of prices. No price is built in."""

from __future__ import annotations

import math
import os
import tomllib
from collections import defaultdict
from collections.abc import Mapping, Sequence
from typing import TYPE_CHECKING, Any, NamedTuple

from lookahead.core.errors import UsageError
from lookahead.core.settings import state_folder
from lookahead.report.summary import used

if TYPE_CHECKING:
    from lookahead.core.config import Config
    from lookahead.core.login import Login
    from lookahead.store.record import Span

KINDS = ("input", "cached_input", "cache_write", "output")  # In the order of a span's `usage`.
HEADINGS = ("Model", "Calls", "Input", "Cached input", "Cache write", "Output", "Estimated", "Cost")
_PER = 1_000_000


class Prices(NamedTuple):
    models: Mapping[str, Mapping[str, float]]  # For a million tokens of each kind.
    currency: str = "USD"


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
    return os.environ.get("LOOKAHEAD_PRICES") or os.path.join(folder, "prices.toml")


def read_prices(path: str, text: str | None = None) -> Prices:
    """Read a table of prices, or its `text`. One that does not exist is empty, and a faulty one raises `UsageError`."""
    try:
        if text is None:
            with open(path, encoding="utf-8-sig") as file:
                text = file.read()
        table = tomllib.loads(text)
    except FileNotFoundError:
        return Prices({})
    except (OSError, ValueError) as error:
        raise UsageError(f"The prices in {path} cannot be read: {error}.") from None
    models, currency = table.pop("models", {}), table.pop("currency", "USD")
    if table or not isinstance(models, dict) or not isinstance(currency, str):
        raise UsageError(f'{path} may hold only currency = "NAME", and tables such as [models."NAME"].')
    for model, prices in models.items():
        if not isinstance(prices, dict) or not all(kind in KINDS and _is_price(prices[kind]) for kind in prices):
            raise UsageError(
                f'In {path}, [models."{model}"] may hold only {", ".join(KINDS)}, each a number of 0 or more. '
                "A name with a dot needs its quotes."
            )
    return Prices(models, currency)


def _is_price(value: Any) -> bool:
    return type(value) in (int, float) and 0 <= value < 1e15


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
        tokens, table = _tokens(calls), prices.models.get(model, {})
        cost = _cost(tokens, table) if any(tokens.values()) else None
        unused_cost = None if cost is None else _cost(_tokens([span for span in calls if not used(span)]), table)
        estimated = sum(span.tokens for span in calls if not span.usage)
        charges.append(Charge(model, len(calls), tokens, estimated, cost, unused_cost))
    return Bill(charges, prices.currency, path, fault)


def _tokens(spans: Sequence[Span]) -> dict[str, int]:
    return {kind: sum(span.usage[place] for span in spans if span.usage) for place, kind in enumerate(KINDS)}


def _cost(tokens: Mapping[str, int], prices: Mapping[str, float]) -> float | None:
    if any(count and kind not in prices for kind, count in tokens.items()):
        return None
    return sum(count * prices[kind] for kind, count in tokens.items() if count) / _PER
