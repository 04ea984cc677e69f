"""`sorted`, `min` and `max` over keys of which some have not arrived."""

from __future__ import annotations

import functools
import operator
import random
from collections.abc import Callable
from typing import Any

from lookahead.shadow import undo
from lookahead.shadow.branches import sample
from lookahead.shadow.calls import call
from lookahead.shadow.heap import fresh, has_gaps, spoil
from lookahead.shadow.iteration import drain
from lookahead.shadow.models import map_, model, natively
from lookahead.shadow.state import S
from lookahead.shadow.values import Unknown, choice
from lookahead.shadow.worlds import Survey, apply, deps_of

KNOWN_SHARE = 0.5
"""Once this share of the keys is known, the leaders are likely to stay in the lead, and are worth guessing at."""
_MOST_GUESSED = 64
_HALVINGS = 5


def ranked(function: Callable[..., Any], *args: Any, key: Any = None, **options: Any) -> Any:
    """Every key is asked for before any is compared. Items are not looked at, so they may hold unknowns."""
    items = drain(args[0]) if len(args) == 1 else list(args)
    if has_gaps(items):
        if key is None:
            return natively(function, items, **options)
        drain(map_(key, items))
        return Unknown(deps_of(items))
    if not items:
        return fresh(function(items, **options))
    keys = items if key is None else [call(key, (item,), {}) for item in items]
    order = functools.partial(_order, function, bool(options.get("reverse")))
    found = apply(order, keys)
    if type(found) is Unknown:
        guessed = _guess(items, keys, order, found.deps)
        return found if guessed is None else fresh(guessed) if function is sorted else guessed[0]
    return fresh(apply(lambda places: [items[i] for i in places] if function is sorted else items[places[0]], found))


def _order(function: Callable[..., Any], reverse: bool, keys: list[Any]) -> list[int]:
    places = range(len(keys))
    return (
        sorted(places, key=keys.__getitem__, reverse=reverse)
        if function is sorted
        else [function(places, key=keys.__getitem__)]
    )


def _guess(items: list[Any], keys: list[Any], order: Callable[[list[Any]], list[int]], deps: int) -> list[Any] | None:
    """For each place, which item has it in which worlds. A missing key is taken to be like those that have arrived."""
    missing = [index for index, key in enumerate(keys) if (found := Survey(key)).dark or found.cuts]
    known = [key for index, key in enumerate(keys) if index not in missing]
    if len(known) < max(2, KNOWN_SHARE * len(keys)) or len(keys) > _MOST_GUESSED:
        return None
    groups = [S.guard]
    for _ in range(_HALVINGS):
        half = sample(0.5, "ranking")
        groups = [part for group in groups for part in (group & half, group & ~half) if part]
    draw, places = random.Random(0), []
    for group in groups:
        shuffled = draw.sample(
            range(len(keys)), len(keys)
        )  # So that a tie with the key that it copies goes either way.
        guessed = [draw.choice(known) if index in missing else keys[index] for index in shuffled]
        places.append([(group, items[shuffled[place]]) for place in order(guessed)])
    S.note_doubt(deps)
    S.wakes.update(deps_of(keys[index]) for index in missing)
    return [choice(list(cases), deps) for cases in zip(*places, strict=True)]


@model((list, "sort"))
def _sort(target: list[Any], **options: Any) -> None:
    ordered = ranked(sorted, target, **options)
    if type(ordered) is list:
        undo.before_change(target)
        target[:] = ordered
    spoil(target, deps_of(ordered), done=type(ordered) is list)


def _top(reverse: bool, count: Any, items: Any, key: Any = None) -> Any:
    return apply(operator.getitem, ranked(sorted, items, key=key, reverse=reverse), apply(slice, count))


for _function in (sorted, min, max):
    model(_function)(functools.partial(ranked, _function))


def model_heapq(heapq: Any) -> None:
    model(heapq.nlargest)(functools.partial(_top, True))
    model(heapq.nsmallest)(functools.partial(_top, False))
