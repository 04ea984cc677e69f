"""Running totals to which results that have not arrived are added, such as a count of tokens under a budget.

Such a total is unknown, but seldom near its limit. It carries an estimate, which gives the odds of a comparison.
"""

from __future__ import annotations

import contextlib
import operator
from collections.abc import Callable
from typing import Any, NamedTuple

from lookahead.shadow.chance import sample
from lookahead.shadow.state import S
from lookahead.shadow.values import ABSTRACT, ALL, AtLeast, Maybe, Split, Unknown

_CROSSED = ((3.0, 0.0), (1.5, 0.03), (1.1, 0.15), (0.9, 0.5), (0.6, 0.85), (0.0, 0.97))
"""The odds that a total has passed a limit, by how many times its likely growth that would take."""
_UNMEASURED = 0.03
"""Those odds if the limit seems far, but no step has been seen."""
_USUAL_LENGTH, _USUAL_ITEMS = 100, 4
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
    if type(value) is Split:
        value = max(value.cases, key=lambda case: (case[0] & S.guard).bit_count())[1]
    if type(value) in _NUMBERS:
        return Total(value, value, True)
    if type(value) is Unknown and type(value.about) is AtLeast:
        return Total(value.about.least, value.about.least + _USUAL_ITEMS * value.about.gaps, False)
    return value.about if type(value) is Unknown and type(value.about) is Total else None


def _open(value: Any) -> Unknown | None:
    """The value, or the part of it, that is not known."""
    cases = [one for _, one in value.cases] if type(value) is Split else [value]
    return next((one for one in cases if type(one) is Unknown and one.valid is None), None)


def stepped(place: str, operation: Callable[[Any, Any], Any], old: Any, step: Any, new: Any) -> Any:
    """`new`, which is `old += step` or the like, with its estimate."""
    if type(step) is Unknown and step.about is bool:
        return new  # A count of rare events cannot be told from its first few steps.
    if type(step) in _NUMBERS:
        _steps[place] = 0.75 * _steps.get(place, step) + 0.25 * step
    elif type(step) is Unknown and operation in _ARITHMETIC[:2] and (total := _total_of(old)):
        usual = step.about.likely if type(step.about) is Total else 1 if type(total.known) is int else 0.001
        step = Unknown(step.deps)
        step.about = Total(0, _steps.get(place, usual), place in _steps)
    return worked_out(operation, old, step, new)


def repeated(old: Any, new: Any, value: Unknown) -> Unknown:
    """`value`, which a loop of unknown length makes of `old` if one turn makes `new` of it, with its estimate."""
    if (before := _total_of(old)) and (after := _total_of(new)):
        value.about = Total(before.known, before.likely + _USUAL_ITEMS * (after.likely - before.likely), False)
    return value


def length(value: Unknown) -> Unknown:
    size = value.part(len) if value.valid is None else Unknown(value.deps)
    if value.valid is not None and value.about.unnamed:
        known = len(value.about.target)
        size.about = Total(known, known + value.about.unnamed, True)
    if size.about is None and value.valid is None:
        size.about = Total(0, _USUAL_LENGTH * value.deps.bit_count(), False)
    return size


def summed(items: list[Any], value: Any) -> Any:
    """`value`, which is the sum of `items`, with its estimate."""
    if (total := _open(value)) is not None:
        items = [item.value if type(item) is Maybe else item for item in items]
        known = [item for item in items if type(item) in _NUMBERS]
        usual = sum(known) / len(known) if known else 1
        total.about = Total(sum(known), usual * len(items), bool(known))
    return value


def worked_out(operation: Callable[[Any, Any], Any], left: Any, right: Any, value: Any) -> Any:
    """`value`, which is `operation(left, right)`, with its estimate."""
    total = _open(value) if type(value) in ABSTRACT and operation in _ARITHMETIC else None
    if total is not None and (a := _total_of(left)) and (b := _total_of(right)):
        with contextlib.suppress(ArithmeticError):
            known, likely = operation(a.known, b.known), operation(a.likely, b.likely)
            total.about = Total(known, likely, a.is_measured and b.is_measured)
    return value


def judged(compare: Callable[[Any, Any], Any], left: Any, right: Any, value: Any) -> Any:
    """`value`, which is `compare(left, right)`, with its odds."""
    verdict = _open(value) if compare in _ORDERINGS else None
    if verdict is not None and verdict.truth is None and (a := _total_of(left)) and (b := _total_of(right)):
        gap, growth = b.known - a.known, (a.likely - a.known) - (b.likely - b.known)
        if not growth:
            return value
        times = gap / growth if gap / growth >= 0 else _CROSSED[0][0]
        odds = next(odds for least, odds in _CROSSED if times >= least)
        was_true = compare(a.known, b.known)
        if a.is_measured and b.is_measured:
            verdict.truth = ALL & ~sample(odds, "total") if was_true else sample(odds, "total")
        elif not odds:
            verdict.odds = 1 - _UNMEASURED if was_true else _UNMEASURED
    return value
