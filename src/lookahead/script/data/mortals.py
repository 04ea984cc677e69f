"""Lets a body free an object whose end shows, though the watch has copied what held it.

While the body runs, the copies hold such objects, and all that holds them, weakly. A list or the like allows no weak
reference, so it is known by its address, and looked for afterwards. If any of them is gone, the watch is blind.
"""

from __future__ import annotations

import gc
from _weakref import getweakrefcount, ref
from itertools import compress, count, islice
from operator import not_

from lookahead.script.data.images import Image
from lookahead.script.data.paths import ATOMS, cache_entries, is_a, is_array, peek
from lookahead.script.data.roles import role_of
from lookahead.script.data.streams import is_standard

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, Iterable
    from typing import Any

    from lookahead.script.data.reach import Reach

_SAMPLE, _MOST_STEPS = 16, 40  # How many of what was not walked are looked into, and how far.


class Mortals:
    def __init__(self, reach: Reach, looks: list[Any], on_death: Callable[[], None]) -> None:
        """`looks` is a list of tuples, which may hold them too."""
        self._places: list[tuple[Any, Any]] = []
        self._references: dict[int, Any] = {}
        self._fixed: list[Image] = []
        found, self._anchors = _with_holders(reach, _mortals(reach))
        for thing in found:
            has_references = type(thing).__weakrefoffset__ and not is_array(thing)  # One would stop it being resized.
            self._references[id(thing)] = _Weak(thing, lambda _: on_death()) if has_references else _Address(thing)
        if not found:
            return
        images = dict.fromkeys(reach.images + reach.ways)
        for held in reach.left_out, *(held for image in images for held in (image.things, *image.contents())):
            self._weaken(held, list(compress(count(), map(self._references.__contains__, map(id, held)))))
        for table in reach.seen, reach.holders, reach.special:
            self._weaken(table, list(self._references.keys() & table.keys()))
        self._weaken(reach.slots, list(reach.slots))
        self._weaken(looks, list(range(len(looks))))
        inner = [key for key, way in reach.holders.items() if type(way) is tuple and id(way[0]) in self._references]
        self._weaken(reach.holders, inner)
        self._fixed = [image for image in images if type(image) is Image and image.base in (tuple, frozenset)]

    def hold(self) -> bool:
        """Undo all that. Returns whether they were all found.

        A new list at a freed one's address passes for it, which does no harm: nothing else refers to the old one.
        """
        wanted = {identity: one for identity, one in self._references.items() if type(one) is _Address}
        level = self._anchors + [one() for one in self._references.values() if type(one) is _Weak]
        while wanted and level:
            held, level = [part for thing in level for part in _parts(thing)], []
            for thing in compress(held, map(wanted.__contains__, map(id, held))):
                if (address := wanted.get(id(thing))) and address.kind is type(thing):
                    wanted.pop(id(thing)).thing = thing
                    level.append(thing)
        if wanted:
            return False
        for table, key in self._places:
            entry = table[key]
            table[key] = tuple(map(_strong, entry)) if type(entry) is _Entry else _strong(entry)
        self._places, self._references = [], {}
        return all(image.is_current() for image in self._fixed)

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


class _Address:
    def __init__(self, thing: Any) -> None:
        self.kind, self.thing = type(thing), None


class _Entry(tuple):  # type: ignore[type-arg]
    __slots__ = ()


def _strong(thing: Any) -> Any:
    return thing() if type(thing) is _Weak else thing.thing if type(thing) is _Address else thing


def _parts(thing: Any) -> list[Any]:
    if is_a(thing, type):
        return list(thing.__dict__.values())
    if (name := role_of(type(thing)).name) == "_thread._local":  # These do not refer straight to what they hold.
        return [thing.__getattribute__("__dict__")]
    if name == "_contextvars.ContextVar":
        return [thing.get(None)]
    if name == "functools._lru_cache_wrapper":
        return [part for entry in cache_entries(thing) for part in entry]
    return [*gc.get_referents(thing), *[peek(thing, "__dict__")] * role_of(type(thing)).has_dict]


def _ends_show(things: list[Any], resizes: bool) -> list[Any]:
    """An array counts if it may be resized, which fails while anything else refers to it."""
    kinds = list(map(type, things))
    roles = {kind: role_of(kind) for kind in set(kinds)}
    final = {kind for kind, role in roles.items() if role.is_final or (resizes and role.name == "numpy.ndarray")}
    own = {kind for kind, role in roles.items() if role.users} - final
    owned = list(compress(things, map(own.__contains__, kinds))) if own else []
    found = list(compress(things, map(final.__contains__, kinds))) if final else []
    found = [one for one in found if not is_standard(one)]
    return found + list(compress(owned, map(getweakrefcount, owned)))


def _may_hold_one(things: list[Any]) -> bool:
    level, steps = things, _MOST_STEPS
    while steps > 0 and (level := [one for one in _objects(level, steps) if not role_of(type(one)).code]):
        if _ends_show(level, False):
            return True
        steps -= len(level)
        level = [part for one in level if not role_of(type(one)).opaque for part in _first_parts(one)]
    return False


def _first_parts(thing: Any) -> Iterable[Any]:
    if (base := role_of(type(thing)).container) is None:
        return gc.get_referents(thing)
    return list(islice(base.values(thing) if issubclass(base, dict) else base.__iter__(thing), _SAMPLE))


def _objects(things: list[Any], most: int) -> list[Any]:
    things = things[: most * _SAMPLE]
    return list(islice(compress(things, map(not_, map(ATOMS.__contains__, map(type, things)))), most))


def _mortals(reach: Reach) -> list[Any]:
    """Objects whose end can be noticed, and those that seem to hold one but were not walked."""
    found = _ends_show(reach.visited() + reach.attributes(), reach.names("resize"))
    images = dict.fromkeys(reach.images + reach.ways)
    lists = [held for image in images for held in image.contents()] if reach.is_partial else [reach.attributes()]
    for held in *lists, reach.left_out, [value for _, value in reach.slots.values()] * reach.is_partial:
        if _may_hold_one([one for one in _objects(held, _SAMPLE) if not reach.has_walked(one)]):
            found += [one for one in held if not reach.has_walked(one) and _may_hold_one([one])]
    return found


def _with_holders(reach: Reach, things: list[Any]) -> tuple[list[Any], list[Any]]:
    """These and all that hold them, up to code and its namespaces, which come second."""
    found: dict[int, Any] = {}
    anchors = []
    while things:
        fresh = {id(thing): thing for thing in things if id(thing) not in found}
        anchors += [fresh.pop(identity) for identity, thing in list(fresh.items()) if reach.is_lasting(thing)]
        found |= fresh
        things = [way[0] for way in map(reach.holders.get, fresh) if type(way) is tuple]
        things += [owner for owner, value in reach.slots.values() if id(value) in fresh]
        things += [holder for image in reach.images + reach.ways if fresh for holder in image.holders_of(fresh)]
    return list(found.values()), anchors
