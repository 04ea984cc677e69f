"""The built-in functions that make and use iterators, and those of `itertools`."""

from __future__ import annotations

import functools
import itertools
import operator
from collections.abc import Callable, Iterator
from typing import Any

from lookahead.shadow import heap
from lookahead.shadow.branches import truth
from lookahead.shadow.calls import call, is_followed, try_call
from lookahead.shadow.guesses import ranges
from lookahead.shadow.heap import MISSING, fresh, has_gaps, view
from lookahead.shadow.iteration import Generator, drain, emit, iterate, iterate_for_calls
from lookahead.shadow.models import recipes
from lookahead.shadow.models.registry import each, here, model, natively
from lookahead.shadow.state import Frame, S
from lookahead.shadow.syntax.expressions import as_bool
from lookahead.shadow.values import ABSTRACT, ALL, GAPS, AtLeast, Maybe, Rest, Unknown, choice
from lookahead.shadow.worlds import apply, deps_of, is_known


@model(iter)
def _iter(source: Any, *sentinel: Any) -> Any:
    return _follow(recipes.until, source, *sentinel) if sentinel else fresh(iterate(source))


@model(next)
def _next(items: Any, default: Any = MISSING) -> Any:
    found: list[tuple[int, Any]] = []

    def turn(f: Frame, item: Any) -> None:
        found.append((S.guard, item))
        f.broke, S.guard = f.broke | S.guard, 0

    each(items, turn)
    if not found and default is MISSING:
        raise StopIteration
    others = S.guard & ~functools.reduce(operator.or_, (mask for mask, _ in found), 0)
    return choice([*found, *[(others, Unknown(S.doubt) if default is MISSING else default)] * bool(others)], S.doubt)


def _search(items: Any, wanted: bool) -> int:
    """The worlds in which some item's truth is `wanted`."""
    site, found = here(0.3 if wanted else 0.7), 0

    def turn(f: Frame, item: Any) -> None:
        nonlocal found
        true = truth(item, site)
        here = true if wanted else S.guard & ~true
        found, f.broke, S.guard = found | here, f.broke | here, S.guard & ~here

    each(items, turn)
    return found


model(any)(lambda items: as_bool(_search(items, True)))
model(all)(lambda items: as_bool(~_search(items, False) & S.guard))


def _lazily(source: Any, turn: Callable[[Any, int], None]) -> Generator:
    scope = S.guard
    return Generator(lambda: each(source, lambda f, item: turn(item, scope)))


@model(itertools.starmap)
def starmap(function: Any, rows: Any) -> Generator:
    def turn(row: Any, scope: int) -> None:
        emit(Unknown(deps_of(row)) if type(row) in ABSTRACT else call(function, tuple(drain(row)), {}), scope)

    return _lazily(rows, turn)


@model(map)
def map_(function: Any, *sources: Any) -> Generator:
    if len(sources) > 1:
        return starmap(function, fresh(zip_(*sources)))  # type: ignore[no-any-return]
    source = fresh(iterate_for_calls(sources[0])) if heap.shuffled(sources[0]) and is_followed(function) else sources[0]
    return _lazily(source, lambda item, scope: emit(call(function, (item,), {}), scope))


@model(filter)
def filter_(function: Any, source: Any) -> Generator:
    site = here(0.5)

    def turn(item: Any, scope: int) -> None:
        true = truth(item if function is None else call(function, (item,), {}), site)
        false, S.guard = S.guard & ~true, true
        if true:
            emit(item, scope)
        S.guard |= false

    return _lazily(source, turn)


@model(enumerate)
def enumerate_(iterable: Any, start: Any = 0) -> Generator:
    def turn(item: Any, scope: int) -> None:
        nonlocal start
        number, start = view(start), heap.merged(apply(operator.add, view(start), 1), start, scope & S.limit)
        emit((number, item), scope)

    return _lazily(fresh(iterate_for_calls(iterable)) if heap.shuffled(iterable) else iterable, turn)


model(zip)(lambda *sources, strict=False: fresh(zip_(*sources)))


def zip_(*sources: Any) -> Iterator[Any]:
    """After a gap that not all sources share, its source's items are unknown, and the others set the length."""
    iterators, lost = [iterate(source) for source in sources], set()
    while iterators:
        row = []
        for items in iterators:
            if (item := next(items, MISSING)) is MISSING:
                return
            row.append(item)
        if all(type(item) is Maybe and not (item.mask ^ row[0].mask) & S.guard for item in row):
            yield Maybe(row[0].mask, tuple(item.value for item in row), row[0].deps)
            continue
        if all(type(item) is Rest for item in row):  # As when one list was made from the other.
            yield Rest(deps_of(row), functools.reduce(operator.or_, (item.mask for item in row)))
            continue
        for index, item in enumerate(row):
            if type(item) in GAPS:
                row[index] = Unknown(item.deps)
                iterators[index] = itertools.repeat(row[index])
                lost.add(index)
        if len(lost) == len(row):
            yield heap.rest(deps_of(row))
            return
        yield tuple(row)


model(itertools.chain)(lambda *sources: chain(sources))


@model((type, "from_iterable"))
def chain(*args: Any) -> Generator:
    return _lazily(args[-1], lambda source, scope: each(source, lambda f, item: emit(item, scope)))


def _follow(recipe: Any, /, *args: Any, **kwargs: Any) -> Any:
    return call(recipe, args, kwargs)


for _name in "accumulate batched compress dropwhile filterfalse pairwise takewhile".split():
    model(getattr(itertools, _name, None))(functools.partial(_follow, getattr(recipes, _name)))


@model(itertools.islice)
def _islice(source: Any, *bounds: Any) -> Any:
    start, stop, step = (0, *bounds, 1) if len(bounds) == 1 else (*bounds, 1)[:3]
    return _follow(recipes.islice, source, 0 if start is None else start, stop, 1 if step is None else step)


def _together(items: tuple[Any, ...]) -> Any:
    """A tuple that is there in the worlds that have all its items."""
    gaps = [item for item in items if type(item) in GAPS]
    worlds, deps = functools.reduce(operator.and_, (gap.mask for gap in gaps), ALL), deps_of(gaps)
    if Rest in map(type, gaps):
        return Rest(deps, worlds)
    return Maybe(worlds, tuple(item.value if type(item) is Maybe else item for item in items), deps) if gaps else items


@model(range)
def _range(*bounds: Any) -> Any:
    """Up to the length of a list that may have more items, it goes as far as is sure."""
    if ABSTRACT.isdisjoint(map(type, bounds)):
        ranges.count(numbers := range(*bounds))
        return numbers
    start, stop, step = (0, *bounds, 1) if len(bounds) == 1 else (*bounds, 1)[:3]
    if type(stop) is Unknown and type(stop.about) is AtLeast and type(start) is int and type(step) is int and step > 0:
        S.piecemeal |= stop.deps
        return fresh([*range(start, stop.about.least, step), heap.rest(stop.deps)])
    if type(stop) is Unknown and stop.valid is None and type(start) is int and type(step) is int and step > 0:
        return fresh(ranges.first_numbers(start, stop, step))
    return natively(range, *bounds)


def _combine(function: Any, /, *args: Any, **kwargs: Any) -> Any:
    """These take in all their items at once, and do not look at them."""
    drained = (drain(arg) if type(arg) is not int else arg for arg in args)
    is_lazy = function in (itertools.cycle, itertools.tee, itertools.zip_longest)  # For the real thread, it is.
    sources = S.outside_tool(lambda: list(drained)) if is_lazy else list(drained)
    if any(map(has_gaps, sources)):
        if function in (itertools.combinations, itertools.permutations, itertools.product) and is_known(kwargs):
            within = [item for source in sources if type(source) is list for item in source if type(item) is Rest]
            return fresh(itertools.chain(map(_together, function(*sources, **kwargs)), within))
        return natively(lambda *known: list(function(*known, **kwargs)), *sources)
    return fresh(try_call(function, *sources, **kwargs))


for _name in "combinations combinations_with_replacement cycle permutations product tee zip_longest".split():
    model(getattr(itertools, _name))(functools.partial(_combine, getattr(itertools, _name)))


@model(itertools.groupby)
def groupby(iterable: Any, key: Any = None) -> Generator:
    scope = S.guard

    def run() -> None:
        for item in _groups(iterate(iterable), key):
            emit(item, scope)

    return Generator(run)


def _groups(items: Iterator[Any], key: Any) -> Iterator[Any]:
    """An item that only some worlds have is grouped as if all had it."""
    group: list[Any] = []
    label, deps = MISSING, 0
    for item in items:
        found = _label(item, key)
        if deps or not is_known(found):
            deps |= deps_of(found)
            continue
        if group and found != label:
            yield _group(label, group)
            group = []
        group.append(item)
        label = found
    if deps or group:
        yield heap.rest(deps) if deps else _group(label, group)


def _label(item: Any, key: Any) -> Any:
    if type(item) is Rest:
        return Unknown(item.deps)
    value = item.value if type(item) is Maybe else item
    return value if key is None else call(key, (value,), {})


def _group(label: Any, items: list[Any]) -> Any:
    pair = label, fresh(iter(items))
    worlds = functools.reduce(operator.or_, (item.mask if type(item) is Maybe else ALL for item in items))
    return Maybe(worlds, pair, deps_of(items)) if S.guard & ~worlds else pair


@model(functools.reduce)
def _reduce(function: Any, source: Any, *initial: Any) -> Any:
    items = [*initial, *drain(source)]
    if has_gaps(items):
        return Unknown(deps_of(items))
    return functools.reduce(lambda left, right: call(function, (left, right), {}), items)
