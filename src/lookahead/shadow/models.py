"""Stand-ins for built-in functions that would stop at an unknown, or miss a gap, where they need not."""

from __future__ import annotations

import _thread
import builtins
import copy
import functools
import itertools
import operator
import sys
import threading
from collections import OrderedDict, defaultdict, deque
from collections.abc import Callable, Iterator
from typing import Any

from lookahead.shadow import heap, memory, undo
from lookahead.shadow.branches import truth
from lookahead.shadow.calls import call, models, try_call
from lookahead.shadow.expressions import as_bool, as_dict
from lookahead.shadow.heap import MISSING, fresh, has_gaps, item_for, scope_of, spoil, view
from lookahead.shadow.iteration import Generator, drain, emit, iterate, takeovers
from lookahead.shadow.loops import run_loop
from lookahead.shadow.native import call_native
from lookahead.shadow.state import Frame, S, Site
from lookahead.shadow.values import ABSTRACT, ALL, GAPS, Maybe, Rest, Split, Unknown, choice, identity
from lookahead.shadow.worlds import apply, by_case, deps_of

Model = Callable[..., Any]


def model(*functions: Any) -> Callable[[Model], Model]:
    """Register a stand-in for functions, or for methods given as (class, name)."""

    def register(stand_in: Model) -> Model:
        for function in functions:
            models[function if type(function) is tuple else identity(function)] = stand_in
        return stand_in

    return register


def natively(function: Any, /, *args: Any, **kwargs: Any) -> Any:
    return call_native(function, args, kwargs, S.stack[-1])


def _here(prior: float) -> Site:
    site = S.stack[-1]
    return Site(site.id, site.line, site.in_script, prior)


def _each(source: Any, turn: Callable[[Frame, Any], None]) -> None:
    run_loop(Frame({}, {}), iterate(source), turn, None, lambda f: None)


# These store or pass on their arguments without looking inside.
for _function in (
    isinstance, hasattr, callable, reversed, copy.copy, copy.deepcopy, functools.partial, functools.wraps,
    defaultdict, OrderedDict, super,
):  # fmt: skip
    model(_function)(functools.partial(lambda function, /, *a, **k: fresh(try_call(function, *a, **k)), _function))
_method: Any
for _method in (str.format, str.format_map, list.copy, dict.copy, dict.items, dict.keys, dict.values):
    model((_method.__objclass__, _method.__name__))(
        functools.partial(lambda name, it, /, *a, **k: fresh(try_call(getattr(it, name), *a, **k)), _method.__name__)
    )
for _lock in (_thread.LockType, _thread.RLock):
    model((_lock, "acquire"), (_lock, "release"))(lambda *args, **kwargs: True)
model(threading.Semaphore.acquire, threading.Semaphore.release)(lambda *args, **kwargs: True)
model(getattr)(lambda it, name, *default: try_call(getattr, it, name, *default))
model(setattr)(heap.set_attribute)


@model(type)
def _type(*args: Any) -> Any:
    return apply(type, *args)


@model(len)
def _len(container: Any) -> Any:
    if type(container) is Split:
        return by_case(container.cases, container.deps, lambda one: _len(view(one)))
    if type(container) is Unknown:
        return container.part(len)
    return heap.length(container) if has_gaps(container) else apply(len, container)


@model(bool)
def _bool(value: Any = False) -> Any:
    return as_bool(truth(value, _here(0.5)))


# Containers.


_kind: Any
for _kind in (list, tuple, deque):
    model(_kind)(
        functools.partial(lambda kind, items=(), /, *a, **k: _collect(kind, items, *a, **k), _kind),
    )


def _collect(kind: type, items: Any, *args: Any, **kwargs: Any) -> Any:
    return Unknown(items.deps) if type(items) is Unknown else fresh(try_call(kind, drain(items), *args, **kwargs))


@model(dict)
def _dict(source: Any = (), /, **more: Any) -> Any:
    if type(source) in ABSTRACT or hasattr(source, "keys"):
        return fresh(try_call(dict, source, **more))
    return as_dict([*drain(source), *more.items()])


@model((list, "append"), (deque, "append"))
def _append(target: Any, value: Any) -> None:
    undo.before_change(target)
    target.append(item_for(scope_of(target), value))


@model((list, "extend"), (deque, "extend"))
def extend(target: Any, items: Any) -> None:
    for item in drain(items):
        _append(target, item)


@model((list, "insert"))
def _insert(target: list[Any], index: Any, value: Any) -> None:
    if type(index) is int and (index == 0 or not has_gaps(target)):
        undo.before_change(target)
        target.insert(index, item_for(scope_of(target), value))
    else:
        spoil(target, deps_of((target, index, value)), done=False)


@model((list, "pop"), (deque, "pop"))
def _pop(target: Any, index: Any = -1) -> Any:
    if type(index) is not int or (index not in (0, -1) and has_gaps(target)):
        return natively(target.pop, index)
    item = target[index]
    if type(item) is Rest:
        # The items on its far side will be reached whatever it holds, so a work list can go on with those.
        index = next((i for i in range(len(target))[:: -1 if index else 1] if type(target[i]) not in GAPS), None)
        if index is None:
            return Unknown(item.deps)
        item = target[index]
    undo.before_change(target)
    del target[index]
    spoil(target, 0, done=True)
    if type(item) is Maybe:
        return view(choice([(item.mask, item.value), (ALL & ~item.mask, Unknown(item.deps))], item.deps))
    return view(item)


model((deque, "popleft"))(lambda target: _pop(target, 0))


@model((dict, "get"))
def _get(target: dict[Any, Any], key: Any, default: Any = None) -> Any:
    value = apply(lambda key: dict.get(target, key, default), key)
    if type(value) is Maybe:
        value = choice([(value.mask, value.value), (ALL & ~value.mask, default)], value.deps)
    return view(value)


@model((dict, "setdefault"))
def _setdefault(target: dict[Any, Any], key: Any, default: Any = None) -> Any:
    if type(key) in ABSTRACT:
        spoil(target, deps_of((key, default)), done=False)
        return view(target)
    if _get(target, key, MISSING) is MISSING:
        heap.set_item(target, key, default)
    return heap.get_item(target, key)


@model((dict, "update"))
def _update(target: dict[Any, Any], other: Any = (), /, **more: Any) -> None:
    news = _dict(other, **more)
    if type(news) in ABSTRACT:
        return spoil(target, deps_of(news), done=False)
    for key, value in news.items():
        heap.set_item(target, key, value.value if type(value) is Maybe else value)


# Iterators.


@model(iter)
def _iter(source: Any, *sentinel: Any) -> Any:
    return natively(iter, source, *sentinel) if sentinel else fresh(iterate(source))


@model(next)
def _next(items: Any, default: Any = MISSING) -> Any:
    found: list[tuple[int, Any]] = []

    def turn(f: Frame, item: Any) -> None:
        found.append((S.guard, item))
        f.broke, S.guard = f.broke | S.guard, 0

    _each(items, turn)
    if not found and default is MISSING:
        raise StopIteration
    others = S.guard & ~functools.reduce(operator.or_, (mask for mask, _ in found), 0)
    return choice([*found, *[(others, Unknown(S.doubt) if default is MISSING else default)] * bool(others)], S.doubt)


def _search(items: Any, wanted: bool) -> int:
    """The worlds in which some item's truth is `wanted`."""
    site, found = _here(0.3 if wanted else 0.7), 0

    def turn(f: Frame, item: Any) -> None:
        nonlocal found
        true = truth(item, site)
        here = true if wanted else S.guard & ~true
        found, f.broke, S.guard = found | here, f.broke | here, S.guard & ~here

    _each(items, turn)
    return found


model(any)(lambda items: as_bool(_search(items, True)))
model(all)(lambda items: as_bool(~_search(items, False) & S.guard))


def _lazily(source: Any, turn: Callable[[Any, int], None]) -> Generator:
    scope = S.guard
    return Generator(lambda: _each(source, lambda f, item: turn(item, scope)))


@model(itertools.starmap)
def _starmap(function: Any, rows: Any) -> Generator:
    def turn(row: Any, scope: int) -> None:
        emit(Unknown(deps_of(row)) if type(row) in ABSTRACT else call(function, tuple(drain(row)), {}), scope)

    return _lazily(rows, turn)


@model(map)
def map_(function: Any, *sources: Any) -> Generator:
    if len(sources) > 1:
        return _starmap(function, fresh(_zip(*sources)))  # type: ignore[no-any-return]
    return _lazily(sources[0], lambda item, scope: emit(call(function, (item,), {}), scope))


@model(filter)
def _filter(function: Any, source: Any) -> Generator:
    site = _here(0.5)

    def turn(item: Any, scope: int) -> None:
        true = truth(item if function is None else call(function, (item,), {}), site)
        false, S.guard = S.guard & ~true, true
        if true:
            emit(item, scope)
        S.guard |= false

    return _lazily(source, turn)


@model(enumerate)
def _enumerate(iterable: Any, start: Any = 0) -> Generator:
    def turn(item: Any, scope: int) -> None:
        nonlocal start
        number, start = view(start), heap.merged(apply(operator.add, view(start), 1), start, scope & S.limit)
        emit((number, item), scope)

    return _lazily(iterable, turn)


model(zip)(lambda *sources, strict=False: fresh(_zip(*sources)))


def _zip(*sources: Any) -> Iterator[Any]:
    """After a gap in one source, its items are unknown, and the other sources set the length."""
    iterators = [iterate(source) for source in sources]
    while iterators:
        row = []
        for index, items in enumerate(iterators):
            item = next(items, MISSING)
            if item is MISSING:
                return
            if type(item) in GAPS:
                item = Unknown(item.deps)
                iterators[index] = itertools.repeat(item)
            row.append(item)
        if all(type(items) is itertools.repeat for items in iterators):
            yield heap.rest(deps_of(row))
            return
        yield tuple(row)


model(itertools.chain)(lambda *sources: _chain(sources))
model(itertools.islice)(lambda source, *bounds: fresh(try_call(itertools.islice, iterate(source), *bounds)))


@model((type, "from_iterable"))
def _chain(*args: Any) -> Generator:
    return _lazily(args[-1], lambda source, scope: _each(source, lambda f, item: emit(item, scope)))


for _kind, _stand_in in ((map, map_), (filter, _filter), (enumerate, _enumerate), (zip, _zip)):
    takeovers[_kind] = functools.partial(lambda stand_in, live: fresh(stand_in(*live.__reduce__()[1])), _stand_in)


@model(functools.reduce)
def _reduce(function: Any, source: Any, *initial: Any) -> Any:
    items = [*initial, *drain(source)]
    if has_gaps(items):
        return Unknown(deps_of(items))
    return functools.reduce(lambda left, right: call(function, (left, right), {}), items)


@model((type(functools.cache(_type)), "__call__"))
def _cached(function: Any, /, *args: Any, **kwargs: Any) -> Any:
    """A call that has no answer yet is not in the real cache, and must not be asked for a second time."""
    name = memory.fingerprint(function, args, kwargs)
    if name in S.unanswered:
        return Unknown(S.unanswered[name])
    calls, value = S.calls, natively(function, *args, **kwargs)
    S.is_last |= S.calls > calls and type(value) is not Unknown  # The real cache would hide the call from now on.
    if type(value) is Unknown:
        S.unanswered[name] = value.deps
    return value


@model(sys.exit, getattr(builtins, "exit", None), getattr(builtins, "quit", None))
def _exit(*args: Any) -> None:
    raise SystemExit
