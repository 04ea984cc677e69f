"""The size of a quota, and how it is written on a command line."""

from __future__ import annotations

from collections.abc import Collection, Iterable, Mapping
from typing import Any, NamedTuple

from lookahead.core.errors import UsageError
from lookahead.core.quotas import Rated, base_of, rated, selector_of

LONGEST_CALL = 30.0  # Seconds, unless a cluster's `longest_call_seconds` says otherwise.
SLOWEST_SECONDS = 600.0  # After this long, the model SDKs give a call up.
RATES = {"requests": "rpm", "tokens": "tpm", "input_tokens": "itpm", "output_tokens": "otpm"}
"""Each field of `Limit` that is a limit by the minute, and its unit on a command line."""
_UNITS = {"": "slots"} | {unit: kind for kind, unit in RATES.items()}


class Limit(NamedTuple):
    """None means no limit of that kind."""

    slots: int | None = None  # Calls at once.
    requests: int | None = None  # A minute.
    tokens: int | None = None  # A minute.
    cancellable: bool = False  # The server frees a slot when its client hangs up.
    partial: tuple[str, ...] = ()  # These rates are only shares, so a call that exceeds one waits for a larger share.
    goal: int | None = None  # This share of the slots is to shrink: guesses that do not fit in the goal are hung up on.
    may_grow: bool = False  # Other shares have slots beyond their seats, so a run that has none here waits for one.
    reserve: int = 0  # Slots that no guess may take, for runs that have not arrived yet.
    guesses: int | None = None  # The most at once.
    input_tokens: int | None = None  # A minute.
    output_tokens: int | None = None  # A minute.
    on_credit: int = 0  # So many new runs may start while the guesses in their seats are still being hung up on.

    @property
    def has_rates(self) -> bool:
        return (self.requests, self.tokens, self.input_tokens, self.output_tokens) != (None, None, None, None)


def reserve_of(slots: int) -> int:
    """The slots that a cluster keeps for newcomers, if guesses cannot be cancelled: 8 of 40, 206 of 5,000."""
    return min(slots // 5, 7 + (slots - 1) // 25)


def parse_quotas(flags: Iterable[str]) -> tuple[dict[str, int], dict[str, Rated]]:
    """Read values of `--quota`, such as `model=16`, `model=16,600rpm,90000tpm` and `model[gpt-5]=8000otpm`.

    Returns the slots by name, and the limits by the minute by name. A later value wins over an earlier.
    """
    sizes: dict[str, dict[str, int]] = {}
    for flag in flags:
        name, _, terms = flag.partition("=")
        selector_of(name.strip())
        units = set()
        for term in terms.lower().split(","):
            digits = term.rstrip("iortpm ")
            unit = _UNITS.get(term[len(digits) :].strip())
            if not (name.strip() and unit and digits.strip().isdecimal() and int(digits) > 0):
                raise UsageError(
                    f"--quota {flag}: write NAME=N with a whole number above 0, such as model=16 for 16 calls at once,"
                    " or model=16,600rpm,90000tpm to limit requests and tokens a minute too."
                    " The units itpm and otpm limit input and output tokens apart"
                )
            if unit in units:
                raise UsageError(
                    f"--quota {flag} gives its {unit} twice: write numbers whole, and units as in 16,600rpm"
                )
            units.add(unit)
            sizes.setdefault(name.strip(), {})[unit] = int(digits)
    slots = {name: size["slots"] for name, size in sizes.items() if "slots" in size}
    rates = {name: rated(*map(size.get, RATES)) for name, size in sizes.items() if set(size) != {"slots"}}
    return slots, rates


def limits_of(slots: Mapping[str, int], rates: Mapping[str, Rated], cancellable: Collection[str]) -> dict[str, Limit]:
    """Return every quota that has a limit of any kind. One for a model or key is cancellable if its base is."""
    given: dict[str, dict[str, Any]] = {}
    for name in sorted({*slots, *rates}):
        sizes = ("slots", slots.get(name)), *zip(RATES, rates.get(name, ()), strict=False)
        given[name] = {kind: size for kind, size in sizes if size is not None}
    return {
        name: Limit(cancellable=name in cancellable or base_of(name) in cancellable, **own)
        for name, own in given.items()
    }
