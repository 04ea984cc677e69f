"""A walk over the script's data that copies what it passes, so that changes can be found afterwards.

It goes level by level, and takes all objects of one class together. It has an allowance of work, counted in items,
and keeps a list of what that did not cover.
"""

from __future__ import annotations

from collections import deque
from itertools import chain, compress, islice, repeat

from lookahead.script.data import roles, state, streams
from lookahead.script.data.budget import cost_of_bytes
from lookahead.script.data.images import Fields, Image, by_class, holds, lengths_of, objects_among
from lookahead.script.data.paths import (
    ATOMS,
    CACHED,
    FIELD,
    ITEM,
    REFERENT,
    RESULT,
    VALUE,
    Label,
    cache_entries,
    defines,
    held_by,
    is_users_module,
    peek,
)
from lookahead.script.data.roles import Role, role_of

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Container, Iterable
    from typing import Any

_ATTRIBUTE, _CONTAINER, _OBJECT = 1, 3, 40  # What each costs beside its items. The last takes a step in Python.
_SEARCHES = 6  # After so many, an index is the cheaper.
_FLAT = 0.25  # The price of an item that leads nowhere.
_SMALL, _RESERVE = 200, 5000  # Groups of up to the first cost go on until the allowance is overdrawn by the second.
_SAMPLE = 8  # Items that are followed of a container that is too large, to learn what kind of thing it holds.
_HOLDERS = frozenset({"csv", "_csv", "argparse"})  # Their objects hold the script's own files and data.
_VIEWS = frozenset({"builtins.dict_values", "builtins.dict_items", "builtins.mappingproxy"})
_CALLED_BACK = ("write", "flush", "read", "readline")  # A library calls these on an object that it is given.
_ANY_ATTRIBUTE = frozenset("getattr setattr vars __dict__ __getattribute__ attrgetter methodcaller asdict".split())
ANY_GLOBAL = frozenset({"globals", "f_globals", "eval", "exec", "modules", "import_module", "__import__"})


class Walk:
    def __init__(self, roots: tuple[Any, ...], allowance: float, ignored: Container[int] = ()) -> None:
        self.roots, self.allowance = roots, allowance
        self.connections = False  # It has something to hand through which it could act outside, unseen.
        self.holders: dict[int, Any] = {id(roots): None}  # For each object found, its image, or its holder and label.
        self.images: list[Any] = []
        self.ways: list[Any] = []  # Images that lead to what may change, in the order of their steps.
        self._noted = self._searches = 0
        self.slots: dict[tuple[int, str], tuple[Any, Any]] = {}  # Owners and values.
        self.special: dict[object, tuple[state.Kind, Any]] = {}
        self.handovers: dict[int, Any] = {}  # Queues, events and the like that the script's code names.
        self.left_out: list[Any] = []  # What the allowance did not cover.
        self.is_partial = False  # Some of what the body can reach has not been walked.
        self.classes: set[type] = set()
        self.sampled: set[type] = set()  # Classes that were seen inside what was left out.
        self.is_narrowed = False  # The first look is over.
        self.must_cover = False  # Part of the walk is of no use, so it stops once it expects to run out.
        self.has_library_objects = False
        self._ignored = ignored
        self.seen: dict[int, Any] = {}  # Each object that has been visited.
        self._code_seen: dict[int, Any] = {}  # Those that are code or its namespaces.
        self._level: list[Any] = []
        self._handles: list[Any] = []  # Clients, connections and the like that the script's code names.
        self._later: list[Any] = []  # Objects of libraries, whose insides say nothing of what the script's code does.
        self._named = True  # So far, it has followed only what the script's own code names.
        self._names = set(_CALLED_BACK)
        self._owners: list[tuple[Any, bool]] = []  # Namespaces and images of fields, and whether any name may be used.
        self._followed: dict[int, set[str]] = {}
        self._progress: tuple[object, int] = None, 0  # The names with which so many owners have been followed.

    def extend(self, things: Iterable[Any] = (), again: bool = False) -> None:
        """Go on into what only libraries or reflection can get at, and into `things`, which have been linked.

        `again` is for things that hold some of what was left out.
        """
        earlier = self.seen
        if again:
            self.seen = dict(self._code_seen)
        self._named = False
        self._take_settings()
        things = [*things, *self._later]
        self._later = []
        deque(map(self.seen.pop, map(id, things), repeat(None)), 0)
        self._level += things
        self._walk()
        if again:
            self.seen |= earlier

    def copy_alone(self, things: list[Any]) -> None:
        """Copy these, and nothing that is inside them."""
        self.note_ways()
        owners, self._owners = self._owners, []
        self._named = False
        for kind, alike in by_class(things).items():
            self._visit(kind, alike)
            if role_of(kind).users and role_of(kind).open:  # A library's base class keeps its books in its slots.
                books = [value for name in role_of(kind).slots for value in Fields(name, alike).values]
                for inner, group in by_class(books).items():
                    self._visit(inner, group)
        self._level, self._owners = [], owners

    def has_found(self, thing: Any) -> bool:
        """The objects on `ways` are noted only when they are asked for, as few of them ever are."""
        if id(thing) not in self.holders and len(self.ways) > self._noted:
            self._searches += 1
            if self._searches > _SEARCHES:
                self.note_ways()
            elif way := next((way for way in self.ways if holds(way, thing)), None):
                self.holders[id(thing)] = way
        return id(thing) in self.holders

    def stop_watching(self) -> None:
        """What has been copied so far only shows the way to each object."""
        self.ways, self.images = self.ways + self.images, []
        self._noted = len(self.ways)

    def note_ways(self) -> None:
        for way in self.ways[self._noted :]:
            for held in way.contents():
                self._take(held, way, visit=False)
        self._noted = len(self.ways)

    def pays(self, things: list[Any], cost: float) -> bool:
        """Spend so much on these, or else leave them out."""
        if cost > self.allowance:
            self.left_out += things
            return False
        self.allowance -= cost
        return True

    def visited(self) -> list[Any]:
        return [*self.seen.values(), *(thing for _, thing in self.special.values())]

    def has_walked(self, thing: Any) -> bool:
        return id(thing) in self.seen and not self.is_partial

    def is_lasting(self, thing: Any) -> bool:
        """Whether it is code, a namespace or the call's arguments, which outlive the call."""
        return id(thing) in self._code_seen or thing is self.roots or role_of(type(thing)).code

    def names(self, name: str) -> bool:
        """Whether the code that it has followed uses this name."""
        return name in self._names

    def attributes(self) -> list[Any]:
        """The values of the attributes that have been copied, even those that no code names."""
        return list(chain.from_iterable(owner.values for owner, _ in self._owners if type(owner) in (Image, Fields)))

    def link(self, thing: Any, holder: Any, label: Label, visit: bool = True) -> None:
        if type(thing) not in ATOMS:
            self.holders.setdefault(id(thing), (holder, label, thing))
            if visit:
                self._level.append(thing)

    def slot(self, owner: Any, name: str, visit: bool = True) -> None:
        if (key := (id(owner), name)) not in self.slots or self.is_narrowed:
            self.link(self.slots.setdefault(key, (owner, peek(owner, name)))[1], owner, (FIELD, name), visit)

    def _walk(self) -> None:
        while not (self.must_cover and self.left_out) and (self._level or self._follow_names()):
            level, self._level = self._level, []
            fresh = dict(zip(map(id, level), level, strict=True))
            for identity in fresh.keys() & self.seen.keys():
                del fresh[identity]
            self.seen.update(fresh)
            for kind, things in by_class(list(fresh.values())).items():
                self._visit(kind, things)

    def _visit(self, kind: type, things: list[Any]) -> None:
        role = role_of(kind)
        if role.code:
            for thing in things:
                self._code_seen[id(thing)] = thing
                self._code(thing, kind)
            return
        self.classes.add(kind)
        self.allowance -= _OBJECT
        if role.container:
            self._contents(role.container, things)
            if kind.__module__ == "builtins":
                return
        if role.users:
            self._class(things[0], constructed=False)
        else:
            self._library(kind.__module__ if kind.__module__ != "builtins" else None)
            self.connections |= role.connects and self._named
        if role.native or role.opaque or roles.is_special(role) or role.stream:
            for thing in self._afford(things, _OBJECT):
                self._one(thing, role)
        elif role.users or role.container or not self._postpones(kind, things):
            if not (role.users or role.container):
                things = [thing for thing in things if id(thing) not in self._ignored]
                self.has_library_objects = True
            self._fields(self._afford(things, _ATTRIBUTE), role)

    def _postpones(self, kind: type, things: list[Any]) -> bool:
        if postpones := self._named and kind.__module__ not in _HOLDERS:
            self._later += things
        return postpones

    def _room(self, small: int, cost: float) -> float:
        """What may be spent on one group. Large data must not crowd out the few objects that say what a tool does."""
        return max(min(self.allowance, cost), small if self.allowance > -_RESERVE else 0)

    def _afford(self, things: list[Any], each: int) -> list[Any]:
        count = min(len(things), int(self._room(_SAMPLE * each, len(things) * each)) // each)
        self.left_out += things[count:]
        self.allowance -= len(things[:count]) * each
        return things[:count]

    def _contents(self, base: Any, things: list[Any], is_fields: bool | None = None) -> None:
        """`is_fields` is for the dicts of objects: it says whether any of their attributes may be used."""
        lengths = lengths_of(base, things)
        cost: float = sum(lengths) + _CONTAINER * len(things)
        if self.is_narrowed and len(things) == 1 and not (self.must_cover and _inner_cost(base, things[0])):
            cost *= _FLAT
        if self.must_cover and cost > _SMALL and cost * (1 + _inner_cost(base, things[0])) > self.allowance:
            self.left_out += things
            return
        if cost > (room := self._room(_SMALL, cost)):
            things, cost = self._smallest(base, things, lengths, room)
        self.allowance -= cost
        self.images.append(image := Image(base, things))
        if is_fields is None:
            self._take(image.items, image)
            self._take(image.values, image)
        else:
            self._take(image.values, image, visit=False)  # A library may hand on an attribute that no code names.
            self._owners.append((image, is_fields))

    def _smallest(self, base: Any, things: list[Any], lengths: list[int], room: float) -> tuple[list[Any], int]:
        """Those that the allowance covers, and their cost."""
        order, cost, count = sorted(range(len(things)), key=lengths.__getitem__), 0, 0
        while count < len(order) and cost + lengths[order[count]] + _CONTAINER <= room:
            cost += lengths[order[count]] + _CONTAINER
            count += 1
        self.left_out += map(things.__getitem__, order[count:])
        if len(order) > count + 1:
            self.sampled.add(type(things[0]))
        if self._named and self.allowance > -_RESERVE and base not in (set, frozenset):
            for thing in map(things.__getitem__, order[count : count + _SAMPLE]):
                how, items = (VALUE, base.values(thing)) if issubclass(base, dict) else (ITEM, base.__iter__(thing))
                for place, item in enumerate(list(islice(items, _SAMPLE))):
                    self.link(item, thing, (how, place))
                    inner = islice(item.values(), _SAMPLE**2) if type(item) is dict else ()
                    self.sampled.update(map(type, (item, *inner)))
                    cost += _CONTAINER
        return list(map(things.__getitem__, order[:count])), cost

    def _take(self, items: list[Any], image: Any, visit: bool = True) -> None:
        self._note(found := objects_among(items), image)
        if visit:
            self._level += found

    def _note(self, things: list[Any], image: Any) -> None:
        deque(map(self.holders.setdefault, map(id, things), repeat(image)), 0)

    def _fields(self, things: list[Any], role: Role) -> None:
        is_open = role.open or not role.users
        for name in role.slots:
            self.images.append(fields := Fields(name, things))
            self._take(fields.values, fields, visit=False)
            self._owners.append((fields, is_open))
            self.allowance -= _ATTRIBUTE * len(things)
        if role.has_dict:
            self.images.append(fields := Fields("__dict__", things))
            dicts = [one for one in fields.values if type(one) is dict]
            self._note(dicts, fields)
            self._contents(dict, dicts, is_open)
        elif role.name == "_thread._local":
            for thing in things:
                self.link(thing.__getattribute__("__dict__"), thing, (RESULT, "__dict__"))

    def _follow_names(self) -> bool:
        """Follow the attributes that the code seen so far may use. Returns whether that found anything."""
        reflects = not self._names.isdisjoint(_ANY_ATTRIBUTE | ANY_GLOBAL)
        known = len(self._names), self._named
        start, self._progress = self._progress[1] if self._progress[0] == known else 0, (known, len(self._owners))
        for owner, is_open in self._owners[start:]:
            everything = (is_open or reflects) and not self._named
            kind, done = type(owner), self._followed.setdefault(id(owner), set())
            held = (owner.name,) if kind is Fields else owner.items if kind is Image else list(_namespace(owner))
            names = set(held) if everything else self._names.intersection(held)
            if kind not in (Fields, Image):  # The body may make a global, or an attribute of a class.
                names |= self._names
            if names := names - done:
                done |= names
                if kind is Fields:
                    self._take(owner.values, owner)
                elif kind is Image:
                    self._take(list(compress(owner.values, map(names.__contains__, owner.items))), owner)
                else:
                    for name in sorted(names):
                        if not name.startswith("__"):
                            self.slot(owner, name)
        return bool(self._level)

    def _one(self, thing: Any, role: Role) -> None:
        kind = type(thing)
        if watcher := roles.watcher_of(thing, role):
            cost = cost_of_bytes(4 * state.memory_size(thing)) if watcher is state.MEMORY_FILE else 0
            if watcher is state.SHARED_MEMORY:
                cost = cost_of_bytes(memoryview(thing.get_obj()).nbytes)
            if watcher is state.WEAK and not self._named:
                return
            if watcher is state.VARIABLE and thing.get(state.Kind) is not state.Kind:
                self.link(thing.get(), thing, (RESULT, "get"))
            self._handles += [thing] * (self._named and role.opaque)
            self.connections |= watcher in (state.FILE, streams.ENCODER) and self._named
            self._watch(thing, role, watcher, cost)
        elif role.stream and streams.is_object(thing):
            self.connections |= self._named
            self._fields([thing], role)
        elif defines(kind, "cache_info"):
            self.link(function := peek(thing, "__wrapped__"), thing, (FIELD, "__wrapped__"))
            if role.name == "functools._lru_cache_wrapper" and is_users_module(peek(function, "__module__")):
                self._cache(thing, role)
        elif role.name == "_csv.writer" or role.name in _VIEWS:
            self._referents(thing)
        elif role.opaque or roles.is_special(role):
            for name in roles.watched_slots(role):
                self.slot(thing, name)
            if self._named and roles.is_handover(role):
                self.handovers[id(thing)] = thing
            self._handles += [thing] * self._named
        elif not (defines(kind, "getrandbits") or streams.is_standard(thing) or self._postpones(kind, [thing])):
            self._native(thing, role)

    def _watch(self, thing: Any, role: Role, watcher: state.Kind, cost: float) -> bool:
        """Returns whether the allowance covered it."""
        if cost and not self.pays([thing], cost):
            return False
        self.special[id(thing)] = watcher, thing
        if role.users:
            self._fields([thing], role)
        return True

    def _cache(self, cached: Any, role: Role) -> None:
        from lookahead.script.data import caches

        cost, holds_data = caches.cost_of(cached)
        if self._watch(cached, role, caches.CACHE, cost) and holds_data:
            for place, part in enumerate(chain.from_iterable(cache_entries(cached))):
                if type(part) is not tuple or not ATOMS.issuperset(map(type, part)):
                    self.link(part, cached, (CACHED, place))

    def _native(self, thing: Any, role: Role) -> None:
        from lookahead.script.data import native

        watcher, cost = native.kind_of(thing)
        if not self._watch(thing, role, watcher, cost):
            return
        if watcher is native.CELLS:
            self.link(thing.tolist(), thing, (RESULT, "tolist"))
        elif not (role.stream or defines(type(thing), "_constructor")):
            self._referents(thing)

    def _referents(self, thing: Any) -> None:
        for place, held in enumerate(held_by(thing)):
            self.link(held, thing, (REFERENT, place))

    def _take_settings(self) -> None:
        raise NotImplementedError

    def _code(self, thing: Any, kind: type) -> None:
        raise NotImplementedError

    def _class(self, thing: Any, constructed: bool) -> None:
        raise NotImplementedError

    def _library(self, module: object) -> None:
        raise NotImplementedError


def _inner_cost(base: Any, container: Any) -> int:
    """The least that each of its items is likely to add, going by the first."""
    first = next(iter(base.values(container) if issubclass(base, dict) else base.__iter__(container)), None)
    return 0 if type(first) in ATOMS else _CONTAINER + (len(first) if type(first) is dict else 0)


def _namespace(owner: Any) -> Any:
    return owner if type(owner) is dict else owner.__dict__
