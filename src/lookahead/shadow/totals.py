"""Running totals to which results that have not arrived are added, such as a count of tokens under a budget.

Such a total is unknown, but seldom near its limit. It carries an estimate, which gives the odds of a comparison.
"""

from __future__ import annotations

import contextlib
import operator
from collections.abc import Callable
from typing import Any, NamedTuple

from lookahead.shadow.chance import sample
from lookahead.shadow.values import ALL, Unknown

_CROSSED = ((3.0, 0.0), (1.5, 0.03), (1.1, 0.15), (0.9, 0.5), (0.6, 0.85), (0.0, 0.97))
"""The odds that a total has passed a limit, by how many times its likely growth that would take."""
_UNMEASURED = 0.03
"""The least such odds while no step has been seen."""
_ARITHMETIC = (operator.add, operator.sub, operator.mul, operator.truediv, operator.floordiv)
_ORDERINGS = (operator.lt, operator.le, operator.gt, operator.ge)
_NUMBERS = (int, float, bool)
_steps: dict[str, float] = {}  # A moving mean of the known steps, by the place that takes them.


class Total(NamedTuple):
    """About a number."""

    known: float  # If the missing steps were nothing.
    likely: float
    is_measured: bool


def _total_of(value: Any) -> Total | None:
    if type(value) in _NUMBERS:
        return Total(value, value, True)
    return value.about if type(value) is Unknown and type(value.about) is Total else None


def stepped(place: str, operation: Callable[[Any, Any], Any], old: Any, step: Any, new: Any) -> Any:
    """`new`, which is `old += step` or the like, with its estimate."""
    if type(step) in _NUMBERS:
        _steps[place] = 0.75 * _steps.get(place, step) + 0.25 * step
    elif type(step) is Unknown and not _total_of(step) and operation in _ARITHMETIC[:2] and (total := _total_of(old)):
        usual = 0.5 if step.about is bool else 1 if type(total.known) is int else 0.001
        step = Unknown(step.deps)
        step.about = Total(0, _steps.get(place, usual), place in _steps)
    return worked_out(operation, old, step, new)


def worked_out(operation: Callable[[Any, Any], Any], left: Any, right: Any, value: Any) -> Any:
    """`value`, which is `operation(left, right)`, with its estimate."""
    if type(value) is Unknown and operation in _ARITHMETIC and (a := _total_of(left)) and (b := _total_of(right)):
        with contextlib.suppress(ArithmeticError):
            known, likely = operation(a.known, b.known), operation(a.likely, b.likely)
            value.about = Total(known, likely, a.is_measured and b.is_measured)
    return value


def judged(compare: Callable[[Any, Any], Any], left: Any, right: Any, verdict: Any) -> Any:
    """`verdict`, which is `compare(left, right)`, with the worlds in which it is true."""
    if type(verdict) is not Unknown or verdict.truth is not None or compare not in _ORDERINGS:
        return verdict
    if (a := _total_of(left)) and (b := _total_of(right)):
        gap, growth = b.known - a.known, (a.likely - a.known) - (b.likely - b.known)
        times = gap / growth if growth and gap / growth >= 0 else _CROSSED[0][0]
        odds = next(odds for least, odds in _CROSSED if times >= least)
        crossed = sample(odds if a.is_measured and b.is_measured else max(odds, _UNMEASURED), "total")
        verdict.truth = ALL & ~crossed if compare(a.known, b.known) else crossed
    return verdict
