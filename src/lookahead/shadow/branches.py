"""Which worlds take a branch. For an unknown condition that is a sample, drawn by the branch's odds."""

from __future__ import annotations

import operator
from hashlib import shake_128
from typing import Any

from lookahead.shadow.heap import has_gaps, length, view
from lookahead.shadow.state import S, Site
from lookahead.shadow.values import ALL, ATOMS, GAPS, WORLDS, Split, Unknown
from lookahead.shadow.worlds import apply

PRIOR_WEIGHT = 3.0
"""How many seen outcomes the shape of the code is worth."""
_STEPS = 6


def sample(share: float, place: str) -> int:
    """A mask in which each world is set with this probability. It is the same in every pass."""
    scaled = round(share * (1 << _STEPS))
    if scaled >= 1 << _STEPS:
        return ALL
    nth = S.samples[place] = S.samples.get(place, 0) + 1
    bits = int.from_bytes(shake_128(f"{place} {nth}".encode()).digest(_STEPS * WORLDS // 8))
    mask = 0
    for step in range(_STEPS):
        mask = mask | bits if scaled >> step & 1 else mask & bits
        bits >>= WORLDS
    return mask & ALL


def _odds(site: Site) -> float:
    if site.id not in S.facts.odds:
        S.facts.odds[site.id] = S.learnt.odds[site.id] = (0.0, 0.0)  # From now on its outcomes are counted.
    taken, passed = S.facts.odds[site.id]
    return (taken + PRIOR_WEIGHT * site.prior) / (taken + passed + PRIOR_WEIGHT)


def _count(site: Site, taken: bool) -> None:
    """Every pass sees this outcome again. The result just before it tells it from the branch's other outcomes."""
    place = site.id, S.last_key
    nth = S.evaluations[place] = S.evaluations.get(place, 0) + 1
    if nth <= 8:
        S.outcomes.append((site.id, f"{S.last_key}/{nth}", taken))


def truth(value: Any, site: Site) -> int:
    """The current worlds in which `value` is true."""
    kind = type(value)
    if kind not in ATOMS and kind is not Unknown and kind is not Split:
        value = apply(operator.truth, length(value) if has_gaps(value) and not _has_item(value) else value)
        kind = type(value)
    if kind is Unknown:
        if value.truth is None or value.valid is not None:
            value.truth = sample(_odds(site), site.id)
        S.note_doubt(value.deps)
        return S.guard & value.truth  # type: ignore[no-any-return]
    if kind is Split:
        return _truth_by_case(value, site)
    if site.id in S.facts.odds:
        _count(site, bool(value))
    return S.guard if value else 0


def _has_item(container: Any) -> bool:
    items = dict.values(container) if issubclass(type(container), dict) else container
    return not GAPS.issuperset(map(type, items))


def _truth_by_case(value: Split, site: Site) -> int:
    guard, taken = S.guard, 0
    S.note_doubt(value.deps)
    for mask, one in value.cases:
        if mask & guard:
            S.guard = mask & guard
            taken |= (S.guard if one else 0) if type(one) in ATOMS else truth(view(one), site)
    S.guard = guard
    return taken
