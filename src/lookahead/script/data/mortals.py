"""Lets a body free an object that has a finalizer, though the watch has copied what held it.

While the body runs, the copies hold such objects weakly. If one dies, the watch lets go of everything and is blind.
"""

from __future__ import annotations

from _weakref import getweakrefcount, ref
from contextlib import suppress
from itertools import compress, count

from lookahead.script.data.images import Edge, Fields
from lookahead.script.data.roles import role_of

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any

    from lookahead.script.data.reach import Reach


class Mortals:
    def __init__(self, reach: Reach, looks: list[Any], on_death: Callable[[], None]) -> None:
        """`looks` is a list of tuples, which may hold them too."""
        self._places: list[tuple[Any, Any]] = []
        self._references: dict[int, Any] = {}
        for thing in _mortals(reach):
            with suppress(TypeError):  # Its class allows no weak references.
                self._references[id(thing)] = _Weak(thing, lambda _: on_death())
        if not self._references:
            return
        lists = [reach.left_out]
        for image in reach.images:
            if type(image) is not Edge:
                lists += [image.things, image.values, *([] if type(image) is Fields else [image.items])]
        for held in lists:
            self._weaken(held, list(compress(count(), map(self._references.__contains__, map(id, held)))))
        for table in reach.seen, reach.holders, reach.special:
            self._weaken(table, list(self._references.keys() & table.keys()))
        self._weaken(reach.slots, list(reach.slots))
        self._weaken(looks, list(range(len(looks))))
        inner = [key for key, way in reach.holders.items() if type(way) is tuple and id(way[0]) in self._references]
        self._weaken(reach.holders, inner)

    def hold(self) -> None:
        """Undo all that."""
        for table, key in self._places:
            entry = table[key]
            table[key] = tuple(map(_strong, entry)) if type(entry) is _Entry else _strong(entry)
        self._places, self._references = [], {}

    def _weaken(self, table: Any, keys: list[Any]) -> None:
        weak = self._references
        for key in keys:
            if id(entry := table[key]) in weak:
                table[key] = weak[id(entry)]
            elif type(entry) in (tuple, _Entry) and not weak.keys().isdisjoint(map(id, entry)):
                table[key] = _Entry(weak.get(id(part), part) for part in entry)
            else:
                continue
            self._places.append((table, key))


class _Weak(ref):  # type: ignore[type-arg]
    __slots__ = ()


class _Entry(tuple):  # type: ignore[type-arg]
    __slots__ = ()


def _strong(thing: Any) -> Any:
    return thing() if type(thing) is _Weak else thing


def _mortals(reach: Reach) -> list[Any]:
    """Objects whose end can be noticed, and the objects that hold them."""
    fields = reach.attributes()
    kinds = reach.classes.union(map(type, fields))
    final = {kind for kind in kinds if role_of(kind).is_final}
    own = {kind for kind in kinds if role_of(kind).users} - final
    if not (final or own):
        return []
    things = reach.visited() + fields
    owned = list(compress(things, map(own.__contains__, map(type, things))))
    found = [
        *compress(things, map(final.__contains__, map(type, things))),
        *compress(owned, map(getweakrefcount, owned)),
    ]
    known = set(map(id, found))
    for thing in found:  # It grows meanwhile.
        if way := reach.holders.get(id(thing)):
            holder = way[0] if type(way) is tuple else way.holder(thing)[0]
            if id(holder) not in known:
                known.add(id(holder))
                found.append(holder)
    for image in reach.images:
        if type(image) is Fields:
            image.forget_searches()
    return [thing for thing in found if not (role_of(type(thing)).code or role_of(type(thing)).container)]
