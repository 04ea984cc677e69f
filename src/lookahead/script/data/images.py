"""Shallow copies of many containers at once. Taking and comparing them runs in C, with no Python step for each item."""

from __future__ import annotations

from collections import deque
from itertools import accumulate, chain, compress, count, islice, repeat
from operator import is_, is_not, ne, not_

from lookahead.script.data import paths
from lookahead.script.data.paths import ATOMS, GONE, Label

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, Container, Iterable, Iterator, Mapping
    from typing import Any

    Change = tuple[Callable[..., object], Any, Any, list[Any]]
    """The function that makes it, the object changed, details, and the objects that were put into it."""

    Spot = tuple[int, object]
    """An object's id, and a key or an attribute of it."""

ANY_KEY = object()

_flat = chain.from_iterable
_PIECES = 16
_ORDERED_SET = 2000  # Up to this size, the order of a changed set is saved.


def _same(one: list[Any], other: list[Any]) -> bool:
    return len(one) == len(other) and all(map(is_, one, other))


def _common(one: Any, other: Any) -> int:
    """The length of the start that they share."""
    return next(compress(count(), map(is_not, one, other)), min(len(one), len(other)))


def _among(things: Iterable[Any], identities: Container[int]) -> Iterator[int]:
    return compress(count(), map(identities.__contains__, map(id, things)))


def _places_of(thing: Any, *lists: list[Any]) -> Iterator[int]:
    return compress(count(), map(is_, chain(*lists), repeat(thing)))


def holds(image: Any, thing: Any) -> bool:
    return any(map(is_, chain(*image.contents()), repeat(thing)))


def lengths_of(base: Any, things: list[Any]) -> list[int]:
    """They are of one class. `len` is the quicker, but would run the code of a subclass."""
    return list(_measures(base, things))


def _measures(base: Any, things: list[Any]) -> Iterator[int]:
    return map(len if things and type(things[0]) is base else base.__len__, things)


def by_class(things: list[Any]) -> dict[type, list[Any]]:
    """Those that are not atoms."""
    if len(distinct := set(map(type, things))) == 1 or ATOMS.issuperset(distinct):
        return dict.fromkeys(distinct - ATOMS, things)
    kinds = list(map(type, things))
    ordered = [kind for kind in dict.fromkeys(kinds) if kind not in ATOMS]
    return {kind: list(compress(things, map(is_, kinds, repeat(kind)))) for kind in ordered}


def objects_among(things: list[Any]) -> list[Any]:
    """Those that are not atoms."""
    if ATOMS.issuperset(map(type, things)):
        return []
    if ATOMS.isdisjoint(map(type, things)):
        return things.copy()
    return list(compress(things, map(not_, map(ATOMS.__contains__, map(type, things)))))


class _Search:
    def __init__(self) -> None:
        self._places: dict[int, int] = {}

    def place(self, thing: Any, *lists: list[Any]) -> int:
        if len(self._places) == 8:  # More searches are likely, so index them all.
            self._places = dict(zip(map(id, chain(*lists)), count()))
        if (identity := id(thing)) not in self._places:
            self._places[identity] = next(_places_of(thing, *lists))
        return self._places[identity]


class Image:
    """What some containers of one built-in type held, laid end to end."""

    def __init__(self, base: Any, things: list[Any]) -> None:
        self.base, self.things = base, things.copy()
        self.lengths, self.items, self.values = self._take()
        self._starts: list[int] = []
        self._search = _Search()

    def contents(self) -> tuple[list[Any], ...]:
        return self.items, self.values

    def is_current(self, now: tuple[list[int], list[Any], list[Any]] | None = None) -> bool:
        lengths, items, values = now or self._take()
        return lengths == self.lengths and _same(items, self.items) and _same(values, self.values)

    def holders_of(self, identities: Container[int]) -> list[Any]:
        return [self._holder_at(place)[0] for place in _among(chain(self.items, self.values), identities)]

    def changes(self) -> Iterator[Change]:
        if self.base in (tuple, frozenset):
            return
        if self.is_current(now := self._take()):
            return
        lengths, items, values = now
        old, new = [0, *accumulate(self.lengths)], [0, *accumulate(lengths)]
        spans = [(0, len(lengths))]
        while spans:  # Splitting finds the few that changed.
            first, last = spans.pop()
            before = self.items[old[first] : old[last]], self.values[old[first] : old[last]]
            after = items[new[first] : new[last]], values[new[first] : new[last]]
            is_whole = last - first == len(lengths)
            if not is_whole and self.lengths[first:last] == lengths[first:last] and all(map(_same, before, after)):
                continue
            if last - first > 1:
                size = -((first - last) // _PIECES)
                spans += [(start, min(start + size, last)) for start in reversed(range(first, last, size))]
            elif issubclass(self.base, dict):
                yield _mapping_change(self.things[first], before, after)
            else:
                yield (_set_change if self.base is set else _sequence_change)(self.things[first], before[0], after[0])

    def holder(self, thing: Any) -> tuple[Any, Label]:
        """Which container held this object, and where."""
        return self._holder_at(self._search.place(thing, self.items, self.values))

    def every_holder(self, thing: Any) -> Iterator[tuple[Any, Label]]:
        if self.base not in (set, frozenset):
            yield from map(self._holder_at, _places_of(thing, self.items, self.values))

    def _holder_at(self, place: int) -> tuple[Any, Label]:
        from bisect import bisect

        if not self._starts:
            self._starts = [0, *accumulate(self.lengths)]
        is_value, place = divmod(place, len(self.items))
        number = bisect(self._starts, place) - 1
        owner, key, offset = self.things[number], self.items[place], place - self._starts[number]
        if self.base in (set, frozenset):
            return owner, (paths.MEMBER, None)
        if is_value and type(key) in (str, int):
            return owner, (paths.KEY, key)
        return owner, (paths.VALUE if is_value else paths.ITEM, offset)

    def values_of(self, mapping: Any) -> list[Any] | None:
        number = next(compress(count(), map(is_, self.things, repeat(mapping))), None)
        return None if number is None else self.values[sum(self.lengths[:number]) :][: self.lengths[number]]

    def _take(self) -> tuple[list[int], list[Any], list[Any]]:
        base, things = self.base, self.things
        if base is list and len(things) == 1:
            return [len(copy := list.copy(things[0]))], copy, []
        items = _flat(things if things and type(things[0]) is base else map(base.__iter__, things))
        values = _flat(map(base.values, things)) if issubclass(base, dict) else ()
        # One call into C, so that no other thread comes in between.
        return tuple(map(list, (_measures(base, things), items, values)))  # type: ignore[return-value]


class _Columns:
    """Some places in each of many objects. `values` has one run for each place, in the order of `things`."""

    def __init__(self, things: list[Any], labels: list[Label]) -> None:
        self.things, self._labels, self._search = things.copy(), labels, _Search()
        self.values = self._take()

    def contents(self) -> tuple[list[Any], ...]:
        return (self.values,)

    def holders_of(self, identities: Container[int]) -> list[Any]:
        return [self.things[place % len(self.things)] for place in _among(self.values, identities)]

    def holder(self, thing: Any) -> tuple[Any, Label]:
        column, number = divmod(self._search.place(thing, self.values), len(self.things))
        return self.things[number], self._labels[column]

    def _take(self) -> list[Any]:
        raise NotImplementedError


class Fields(_Columns):
    """One attribute of many objects."""

    def __init__(self, name: str, things: list[Any]) -> None:
        self.name = name
        self.is_full = True  # Each of them has it.
        super().__init__(things, [(paths.FIELD, name)])

    def changes(self) -> Iterator[Change]:
        now = self._take()
        for thing, value in compress(zip(self.things, now, strict=True), map(is_not, now, self.values)):
            yield slot_change(thing, self.name, value)

    def _take(self) -> list[Any]:
        try:
            return list(map(object.__getattribute__, self.things, repeat(self.name)))
        except (AttributeError, ValueError):
            self.is_full = False
            return list(map(paths.peek, self.things, repeat(self.name)))


class Edge(_Columns):
    """Lists or dicts of one type that can only grow at their ends, or change at known keys. Their size is no cost."""

    def __init__(self, things: list[Any], keys: list[Any], is_way: bool = False) -> None:
        self._base, self._keys = paths.built_in(type(things[0])), keys
        super().__init__(things, [(paths.ITEM if self._base is list else paths.KEY, key) for key in keys])
        self._lengths = [] if is_way else self._measure()
        self.is_shared = False  # Any other new key is another thread's.

    def changes(self) -> Iterator[Change]:
        size = len(self.things)
        changed = {place % size for place in compress(count(), map(is_not, self._take(), self.values))}
        if (lengths := self._measure()) != self._lengths:
            changed.update(compress(count(), map(ne, lengths, self._lengths)))
        for number in sorted(changed) if size > 1 else [0]:
            before = dict(zip(self._keys, self.values[number::size], strict=True))
            yield from self._changes_of(self.things[number], self._lengths[number], before)

    def _changes_of(self, thing: Any, was: int, before: dict[Any, Any]) -> Iterator[Change]:
        length, now = self._base.__len__(thing), {key: self._at(thing, key) for key in before}
        changed = [key for key, value in now.items() if value is not before[key]]
        if self._base is list:
            if length != was:
                yield splice, thing, (was, 0), list.__getitem__(thing, slice(was, None))
            if places := [place for place in changed if place < was]:
                yield assign, thing, places, [now[place] for place in places]
            return
        added = length - was - sum((now[key] is not GONE) - (before[key] is not GONE) for key in now)
        last = []  # A key that was removed and set again has moved to the end.
        for key in self._base.__reversed__(thing):
            if key not in now and (added := added - 1) < 0:
                break
            last.append(key)
        if self._base.__len__(thing) != length:
            raise RuntimeError("another thread came in between")
        if self.is_shared and paths.peek(thing, "default_factory") in (GONE, None):
            gone = [key for key in changed if now[key] is GONE]
            pairs = _flat((key, now[key]) for key in changed if key not in gone)
            yield from [(update, thing, len(gone), [*gone, *pairs])] * bool(changed)
            order = [key for key in reversed(last) if type(key) in ATOMS]
            yield from [(arrange, thing, 0, order)] * any(key in now for key in order)
        elif changed or last:
            gone = [key for key in changed if now[key] is GONE] + last
            keys = [*dict.fromkeys(key for key in changed if key not in gone), *reversed(last)]
            yield update, thing, len(gone), [*gone, *_flat((key, self._at(thing, key)) for key in keys)]

    def _measure(self) -> list[int]:
        return lengths_of(self._base, self.things)

    def _take(self) -> list[Any]:
        at = self._at if self._base is list else dict.get
        values: list[Any] = []
        for key in self._keys:
            values += map(at, self.things, repeat(key), repeat(GONE))
        return values

    def _at(self, thing: Any, key: Any, missing: object = GONE) -> Any:
        if self._base is list:
            return list.__getitem__(thing, key) if key < list.__len__(thing) else missing
        return dict.get(thing, key, missing)


def slot_change(owner: Any, name: str, value: Any) -> Change:
    return fill, owner, name, [] if value is GONE else [value]


def spot_of(owner: Any, name: str) -> Spot:
    """An attribute is a key of the object's dict, if it has one."""
    fields = None if type(owner) is dict else paths.peek(owner, "__dict__")
    return id(fields if type(fields) is dict else owner), name


def keys_of(change: Change) -> list[Any]:
    make, _, details, items = change
    keys = [*items[:details], *items[details::2]] if make is update else details if make is assign else [details]
    return [key if make in (update, assign, fill) and type(key) in (str, int) else ANY_KEY for key in keys]


def spots_of(change: Change) -> set[Spot]:
    if change[1] is None or change[0] in (arrange, repeat_steps):
        return set()
    return {spot_of(change[1], key) if change[0] is fill else (id(change[1]), key) for key in keys_of(change)}


def distinct(changes: list[Change]) -> list[Change]:
    """Two copies may show one change. It must count once, as references to what it put there are counted."""
    updated = {spot for one in changes if one[0] is update and type(one[1]) is dict for spot in spots_of(one)}
    found: dict[object, Change] = {}
    for number, change in enumerate(changes):
        make, thing, details, items = change
        if make in (update, assign, splice):
            found[make, id(thing), repr(details), *map(id, items)] = change
        elif make is not fill or spot_of(thing, details) not in updated:
            found[number] = change
    return list(found.values())


def less(change: Change, amounts: Mapping[Spot, int]) -> Change:
    """The change, with these amounts taken off the numbers that it puts there. Raises TypeError if one is no int."""
    make, thing, details, items = change
    if amounts.keys().isdisjoint(spots_of(change)):
        return change
    places = range(details + 1, len(items), 2) if make is update else range(len(items))
    items, keys = items.copy(), keys_of(change)
    for key, place in zip(keys[len(keys) - len(places) :], places, strict=True):
        if amount := amounts.get(spot_of(thing, key) if make is fill else (id(thing), key)):
            if type(items[place]) is not int:
                raise TypeError
            items[place] -= amount
    return make, thing, details, items


def moves(change: Change, label: tuple[int, Any]) -> bool:
    """Whether it may have put something else at this place in the object that it changed."""
    make, _, details, items = change
    if make is update and label[0] in (paths.KEY, paths.FIELD):
        return any(type(item) is type(label[1]) and item == label[1] for item in items)
    if make is splice:
        return bool(label[1] >= details[0])
    return bool(label[1] == details if make is fill else label[1] in details if make is assign else True)


def _sequence_change(thing: Any, before: list[Any], after: list[Any]) -> Change:
    if len(before) == len(after):
        places = list(compress(count(), map(is_not, before, after)))
        return assign, thing, places, [after[place] for place in places]
    start = _common(before, after)
    end = _common(before[start:][::-1], after[start:][::-1])
    return splice, thing, (start, end), after[start : len(after) - end]


def _mapping_change(thing: Any, before: tuple[list[Any], list[Any]], after: tuple[list[Any], list[Any]]) -> Change:
    """Keys that kept their order stay where they are. The rest are removed, and added at the end."""
    (old_keys, old_values), (keys, values) = before, after
    kept = _common(old_keys, keys)
    places = list(compress(range(kept), map(is_not, old_values, values)))
    gone = []
    for key, value in zip(old_keys[kept:], old_values[kept:], strict=True):
        if kept < len(keys) and key is keys[kept]:
            places += [kept] * (value is not values[kept])
            kept += 1
        else:
            gone.append(key)
    places += range(kept, len(keys))
    return update, thing, len(gone), [*gone, *_flat((keys[place], values[place]) for place in places)]


def _set_change(thing: Any, before: list[Any], after: list[Any]) -> Change:
    old, new = set(map(id, before)), set(map(id, after))
    gone, added = [item for item in before if id(item) not in new], [item for item in after if id(item) not in old]
    if len(after) > _ORDERED_SET:
        return exchange, thing, (len(gone), None), gone + added
    from lookahead.script.data.sets import layout_of

    return exchange, thing, (len(gone), layout_of(thing)), gone + added


def repeat_steps(thing: Any, steps: list[tuple[Any, ...]]) -> None:
    """Each is a function and its further arguments. They are the call's own, whatever other threads did meanwhile."""
    for function, *arguments in steps:
        function(thing, *arguments)


# Each of these may be applied twice with the same result, since a generator or another thread may have done it first.


def fill(owner: Any, name: str, items: list[Any]) -> None:
    paths.poke(owner, name, items[0] if items else GONE)


def assign(thing: Any, places: list[int], items: list[Any]) -> None:
    put = paths.built_in(type(thing)).__setitem__
    for place, item in zip(places, items, strict=True):
        put(thing, place, item)


def splice(thing: Any, kept: tuple[int, int], items: list[Any]) -> None:
    """Keep so many items at the start and at the end, and put `items` between them."""
    if isinstance(thing, list):
        list.__setitem__(thing, slice(kept[0], list.__len__(thing) - kept[1]), items)
        return
    whole = list(deque.__iter__(thing))
    splice(whole, kept, items)
    deque.clear(thing)
    deque.extend(thing, whole)


def update(thing: Any, gone: int, items: list[Any]) -> None:
    base = paths.built_in(type(thing))
    for key in items[:gone]:
        if base.__contains__(thing, key):
            base.__delitem__(thing, key)
    for key, value in zip(items[gone::2], items[gone + 1 :: 2], strict=True):
        base.__setitem__(thing, key, value)


def arrange(thing: Any, _: int, keys: list[Any]) -> None:
    """Move these keys to the end, as far as it has them yet."""
    base = paths.built_in(type(thing))
    keys = [key for key in keys if base.__contains__(thing, key)]
    if list(islice(base.__reversed__(thing), len(keys)))[::-1] != keys:
        update(thing, len(keys), [*keys, *_flat((key, dict.__getitem__(thing, key)) for key in keys)])


def exchange(thing: Any, details: tuple[int, Any], items: list[Any]) -> None:
    gone, layout = details
    for item in items[:gone]:
        set.discard(thing, item)
    for item in items[gone:]:
        set.add(thing, item)
    if layout:
        from lookahead.script.data.sets import lay_out

        lay_out(thing, layout)
