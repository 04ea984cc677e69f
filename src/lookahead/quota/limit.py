"""The size of a quota, and how it is written on a command line."""

from __future__ import annotations

from collections.abc import Collection, Iterable, Mapping
from typing import NamedTuple

from lookahead.core.errors import UsageError

LONGEST_CALL = 30.0  # Seconds, unless a cluster's `longest_call_seconds` says otherwise.
SLOWEST_SECONDS = 600.0  # After this long, the model SDKs give a call up.
_UNITS = {"": "slots", "rpm": "requests", "tpm": "tokens"}


class Limit(NamedTuple):
    """None means no limit of that kind."""

    slots: int | None = None  # Calls at once.
    requests: int | None = None  # A minute.
    tokens: int | None = None  # A minute.
    cancellable: bool = False  # The server frees a slot when its client hangs up.
    partial: bool = False  # This is only a share, so a call with more tokens than it has waits for a larger one.
    goal: int | None = None  # This share of the slots is to shrink: guesses that do not fit in the goal are hung up on.
    may_grow: bool = False  # Other shares have slots beyond their seats, so a run that has none here waits for one.
    reserve: int = 0  # Slots that no guess may take, for runs that have not arrived yet.
    guesses: int | None = None  # The most at once.


def reserve_of(slots: int) -> int:
    """The slots that a cluster keeps for newcomers, if guesses cannot be cancelled: 8 of 40, 206 of 5,000."""
    return min(slots // 5, 7 + (slots - 1) // 25)


def parse_quotas(flags: Iterable[str]) -> tuple[dict[str, int], dict[str, tuple[int | None, int | None]]]:
    """Read values of `--quota`, such as `model=16` and `model=16,600rpm,90000tpm`.

    Returns the slots by name, and the requests and tokens a minute by name. A later value wins over an earlier.
    """
    sizes: dict[str, dict[str, int]] = {}
    for flag in flags:
        name, _, terms = flag.partition("=")
        units = set()
        for term in terms.lower().split(","):
            digits = term.rstrip("rtpm ")
            unit = _UNITS.get(term[len(digits) :].strip())
            if not (name.strip() and unit and digits.strip().isdecimal() and int(digits) > 0):
                raise UsageError(
                    f"--quota {flag}: write NAME=N with a whole number above 0, such as model=16 for 16 calls at once,"
                    " or model=16,600rpm,90000tpm to limit requests and tokens a minute too"
                )
            if unit in units:
                raise UsageError(
                    f"--quota {flag} gives its {unit} twice: write numbers whole, and units as in 16,600rpm"
                )
            units.add(unit)
            sizes.setdefault(name.strip(), {})[unit] = int(digits)
    slots = {name: size["slots"] for name, size in sizes.items() if "slots" in size}
    rates = {name: (size.get("requests"), size.get("tokens")) for name, size in sizes.items() if set(size) != {"slots"}}
    return slots, rates


def limits_of(
    slots: Mapping[str, int], rates: Mapping[str, tuple[int | None, int | None]], cancellable: Collection[str]
) -> dict[str, Limit]:
    """Every quota that has a limit of any kind."""
    return {
        name: Limit(slots.get(name), *rates.get(name, (None, None)), name in cancellable) for name in {*slots, *rates}
    }
