"""The operator's table of prices for models. No price is built in."""

from __future__ import annotations

import os
import tomllib
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

from lookahead.core.errors import UsageError

KINDS = ("input", "cached_input", "cache_write", "output")  # In the order of a span's `usage`.
_PER = 1_000_000


class Prices(NamedTuple):
    models: Mapping[str, Mapping[str, float]]  # For a million tokens of each kind.
    currency: str = "USD"

    def cost(self, model: str, usage: Sequence[int]) -> float | None:
        """Return what so many tokens of each of `KINDS` cost, or None if the table lacks a price for that."""
        prices, used = self.models.get(model, {}), [each for each in zip(KINDS, usage, strict=True) if each[1]]
        if any(kind not in prices for kind, _ in used):
            return None
        return sum(count * prices[kind] for kind, count in used) / _PER

    def most(self, model: str, usage: Sequence[int]) -> float:
        """Return the same for a budget. A missing price is the model's highest, or else the highest of any model."""
        prices = self.models.get(model, {})
        tables = [prices] if prices else self.models.values()
        highest = max((price for table in tables for price in table.values()), default=0.0)
        return sum(count * prices.get(kind, highest) for kind, count in zip(KINDS, usage, strict=True)) / _PER


def prices_in(folder: str) -> str:
    """Return `$LOOKAHEAD_PRICES`, or else the path of the table in this folder."""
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
