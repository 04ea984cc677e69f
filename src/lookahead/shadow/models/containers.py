"""Lists, deques, dicts and sets."""

from __future__ import annotations

import functools
import random
import sys
from collections import ChainMap, OrderedDict, UserDict, defaultdict, deque, namedtuple
from collections.abc import Mapping
from typing import Any

from lookahead.shadow import heap, members, undo
from lookahead.shadow.calls import call, drained, try_call
from lookahead.shadow.chance import sample
from lookahead.shadow.heap import MISSING, fresh, has_gaps, item_for, scope_of, spoil, view
from lookahead.shadow.iteration import Generator, drain
from lookahead.shadow.models.registry import model, natively, tolerate, tolerate_methods
from lookahead.shadow.state import S
from lookahead.shadow.syntax.expressions import as_dict
from lookahead.shadow.values import ABSTRACT, ALL, ATOMS, GAPS, Maybe, Rest, Split, Unknown, choice, identity
from lookahead.shadow.worlds import apply, by_case, deps_of, is_known

IN_MEMO = 0.05
"""The odds that a prompt is among a memo's keys that have not arrived."""

tolerate(defaultdict, OrderedDict)
tolerate_methods(list, "copy")
tolerate_methods(dict, "copy items values")
tolerate(Mapping.get, ChainMap.get, ChainMap.new_child)
heap.stores[UserDict.__setitem__] = lambda target, key, value: heap.set_item(view(target.data), key, value)
heap.stores[ChainMap.__setitem__] = lambda target, key, value: heap.set_item(view(target.maps[0]), key, value)
model((set, "add"))(heap.add_member)
model((set, "discard"))(heap.discard_member)
model(set)(lambda items=(): heap.as_set(drain(items)) if _is_partial(items) else natively(set, drained(items)))


def _is_partial(items: Any) -> bool:
    return type(items) is Generator or not is_known(items)


@model((set, "update"))
def _update_set(target: set[Any], *sources: Any) -> None:
    if scope_of(target) & ~S.guard or identity(target) in S.spoilt or any(map(_is_partial, sources)):
        return heap.add_members(target, [item for source in sources for item in drain(source)])
    natively(target.update, *map(drained, sources))


@model((set, "remove"))
def _remove_member(target: set[Any], item: Any) -> None:
    if members.contains(view(target), item) is False:
        raise KeyError(item)
    heap.discard_member(target, item)


@model((list, "remove"))
def _remove_item(target: list[Any], item: Any) -> None:
    if S.murky is None and (place := _place_of(item, target)) is not None:
        heap.remove(target, place)
    else:
        natively(target.remove, item)


@model((list, "index"))
def _index(target: list[Any], item: Any, *bounds: Any) -> Any:
    place = None if bounds or has_gaps(target) or is_known(target) else _place_of(item, target)
    return natively(target.index, item, *bounds) if place is None else place


def _place_of(item: Any, items: list[Any]) -> int | None:
    """Items that have not arrived are taken to differ from it."""
    for place, one in enumerate(items):
        value = one.value if type(one) is Maybe and not S.guard & ~one.mask else one
        if value is item or (type(value) in ATOMS and type(item) in ATOMS and value == item):
            return place
    return None


@model((dict, "keys"))
def _keys(target: Any) -> Any:
    return fresh(target.keys() if heap.unnamed(target) is None else drain(target))


@model((type, "fromkeys"))
def _from_keys(kind: type, keys: Any, value: Any = None) -> Any:
    if kind is not dict:
        return natively(kind.fromkeys, drained(keys), value)  # type: ignore[attr-defined]
    keys = drain(keys)
    if any(type(key) is Maybe for key in keys) and type(exact := apply(dict.fromkeys, keys, value)) is not Unknown:
        return fresh(exact)
    return as_dict([_pair(key, value) for key in keys])


def _pair(key: Any, value: Any) -> Any:
    if type(key) is Maybe:
        return Maybe(key.mask, (key.value, value), key.deps)
    return key if type(key) is Rest else (key, value)


_Row = namedtuple("_Row", "")
model(_Row._replace.__code__, _Row._asdict.__code__)(try_call)


def _collect(kind: type, items: Any = (), /, *args: Any, **kwargs: Any) -> Any:
    if heap.shuffled(items):
        return heap.get_item(items, slice(None))
    found = drain(items)
    if type(items) is Unknown and len(found) == 1:
        return Unknown(items.deps)
    return fresh(try_call(kind, found, *args, **kwargs))


@model(reversed)
def _reversed(items: Any) -> Any:
    return heap.get_item(items, slice(None)) if heap.shuffled(items) else fresh(try_call(reversed, items))


_kind: type
for _kind in (list, tuple, deque):
    model(_kind)(functools.partial(_collect, _kind))


def _rearrange(name: str, target: Any, /, *args: Any, **kwargs: Any) -> Any:
    """A change that looks at no item, and so works whatever the items are."""
    if name == "pop" and args and heap.is_removable(target, args[0]):
        return heap.remove(target, args[0])
    if (has_gaps(target) and name not in ("clear", "reverse")) or not is_known(args[:1]):
        return natively(getattr(target, name), *args, **kwargs)
    undo.before_change(target)
    value = getattr(target, name)(*args, **kwargs)
    spoil(target, 0, done=True)
    return view(value)


for _kind, _names in {list: "clear reverse", deque: "clear rotate", dict: "clear pop popitem move_to_end"}.items():
    for _name in _names.split():
        model((_kind, _name))(functools.partial(_rearrange, _name))


def _draw(method: Any, generator: random.Random, items: Any, /, *args: Any, **kwargs: Any) -> Any:
    """The generator's next numbers depend on how many items there are, and not on what they are."""
    if type(items) in ABSTRACT or has_gaps(items) or not is_known((generator, args, kwargs)):
        deps = deps_of((generator, items, args, kwargs))
        for target in (generator, items)[: 1 + (method is random.Random.shuffle)]:
            spoil(target, deps, done=False)
        return Unknown(deps)
    for target in (generator, items)[: 1 + (method is random.Random.shuffle)]:
        undo.before_change(target)
        spoil(target, 0, done=True)
    return view(fresh(method(generator, items, *args, **kwargs)))


for _method in (random.Random.shuffle, random.Random.sample, random.Random.choice):
    model(_method)(functools.partial(_draw, _method))


@model(dict)
def _dict(source: Any = (), /, **more: Any) -> Any:
    if type(source) in ABSTRACT or hasattr(source, "keys"):
        return fresh(try_call(dict, source, **more))
    return as_dict([*drain(source), *more.items()])


@model((list, "append"), (deque, "append"))
def _append(target: Any, value: Any) -> None:
    undo.before_change(target)
    target.append(item_for(scope_of(target), value))


@model((deque, "appendleft"))
def _append_left(target: deque[Any], value: Any) -> None:
    undo.before_change(target)
    target.appendleft(item_for(scope_of(target), value))


@model((list, "extend"), (deque, "extend"))
def extend(target: Any, items: Any) -> None:
    for item in drain(items):
        _append(target, item)


@model((deque, "extendleft"))
def _extend_left(target: deque[Any], items: Any) -> None:
    for item in drain(items):
        _append_left(target, item)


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
    if type(item) is Rest or (type(item) is Maybe and S.drains and not GAPS.issuperset(map(type, target))):
        # The items on its far side will be reached whatever it holds, so a work list can go on with those.
        index = next((i for i in range(len(target))[:: -1 if index else 1] if type(target[i]) not in GAPS), None)
        if index is None:
            S.wakes.update(gap.deps for gap in target)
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
    if type(key := heap.whole_key(target, key)) is Unknown:
        key = view(heap.option_in(target, key))
    if type(key) is Split:
        return by_case(key.cases, key.deps, lambda one: _get(target, one, default))
    if type(key) is Unknown:
        heap.note_lookup(target, key, is_probe=default is None)
    elif default is not MISSING and (others := heap.unnamed(target)) is not None:
        held = others.mask & (sample(IN_MEMO, "entry") if heap.is_data(key) else ALL)
        default = choice([(held, Unknown(others.deps)), (ALL & ~held, default)], others.deps)
    value = apply(lambda key: dict.get(target, key, default), key)
    if type(value) is Maybe:
        value = choice([(value.mask, value.value), (ALL & ~value.mask, default)], value.deps)
    return view(value)


@model((dict, "setdefault"))
def _setdefault(target: dict[Any, Any], key: Any, default: Any = None) -> Any:
    if type(key) is Split:
        return by_case(key.cases, key.deps, lambda one: _setdefault(target, one, default))
    if type(key) is Unknown and heap.is_new_entry(target, key, default):
        heap.add_unnamed(target, deps := deps_of((key, default)))
        heap.note_lookup(target, key)
        return Unknown(deps)
    if type(key) in ABSTRACT:
        spoil(target, deps_of((key, default)), done=False)
        return view(target)
    if _get(target, key, MISSING) is MISSING:
        heap.set_item(target, key, default)
    return heap.get_item(target, key)


@model((dict, "update"))
def _update(target: dict[Any, Any], other: Any = (), /, **more: Any) -> None:
    news = _dict(other, **more)
    if type(news) is Unknown:
        return heap.add_entries(target, news.deps)
    if type(news) in ABSTRACT:
        return spoil(target, deps_of(news), done=False)
    for key, value in news.items():
        if type(value) is Rest:
            heap.add_entries(target, value.deps)
        else:
            heap.set_item(target, key, value.value if type(value) is Maybe else value)


def _contents(queue: Any) -> Any:
    """A deque that stands in for a `SimpleQueue`, whose items cannot be seen without taking them out."""
    if identity(queue) not in S.twins:
        items = deque(queue.get() for _ in range(queue.qsize()))
        for item in items:
            queue.put(item)
        S.twins[identity(queue)] = queue, items
        S.born[identity(items)] = scope_of(queue), -1, items
    return view(S.twins[identity(queue)][1])


def model_simple_queue(kind: type) -> None:
    def use(name: str, queue: Any, *args: Any) -> Any:
        return call(heap.get_attribute(_contents(queue), name), args, {})

    def take(queue: Any, *args: Any, **kwargs: Any) -> Any:
        if type(items := _contents(queue)) is deque and not items:
            raise sys.modules["_queue"].Empty
        return use("popleft", queue)

    model((kind, "put"), (kind, "put_nowait"))(lambda queue, item, *args, **kwargs: use("append", queue, item))
    model((kind, "get"), (kind, "get_nowait"))(take)
    model((kind, "qsize"))(lambda queue: call(len, (_contents(queue),), {}))
    model((kind, "empty"))(lambda queue: members.negation(call(bool, (_contents(queue),), {})))
