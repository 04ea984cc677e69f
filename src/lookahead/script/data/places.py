"""The values that `foresight` computes with, and what reading from or writing to them does.

A value is a set of places, each of which it may be:

    IS, id            this object of the script's
    IN, id            this object, or anything inside it
    IN, id, steps     whatever these steps lead to from that object. A step is a key, an attribute or `ANY` item.
    NEW, site         something that the body makes at this place in its code
    OUT, None         something that holds none of the script's data: text, a number, a response
    METHOD, place, name        an attribute of that place, which is not known until it is called or used
    BOUND, function, place     a method of the script's, bound to that place
"""

from __future__ import annotations

from collections import defaultdict
from itertools import islice, product

from lookahead.script.data.paths import ATOMS, FIELD, GONE, ITEM, KEY, REFERENT, VALUE, Label, defines, is_a, is_array
from lookahead.script.data.roles import role_of

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, Iterable
    from typing import Any

    from lookahead.script.data.reach import Reach

Place = tuple["Any", ...]
Value = set[Place]

IS, IN, NEW, OUT, METHOD, BOUND, CODE = range(7)
OUTSIDE: Place = (OUT, None)

Steps = tuple[Label, ...]
ANY: Label = ITEM, None
END: Label = ITEM, -1
ALL: Label = REFERENT, None  # As a last step: the object itself, or anything inside it.

_MOVED = "moved"  # The name of the set of containers whose items may have moved.
_FEW_KEYS = 3
_MOST_STEPS, _MOST_ROUTES = 4, 30
_FEW, _MOST_OBJECTS = 16, 2000  # A container with few items is told apart item by item, up to so many in all.


class CannotTell(Exception):
    """The body does something that cannot be followed."""


class Places:
    def __init__(self, reach: Reach) -> None:
        self.reach = reach
        self.objects: dict[int, Any] = {}
        self.deep: dict[int, Any] = {}  # Anything inside these may change.
        self.shallow: dict[int, Any] = {}  # Their own items or attributes may.
        self.edges: dict[int, dict[Any, None]] = {}  # They may grow at the end, or change at these keys.
        self.routes: dict[Place, set[Label]] = {}  # The same for what steps lead to, or `ANY` of their items may.
        self.growth = 0  # It rises for as long as something new is learnt.
        self._sets: dict[object, Value] = defaultdict(set)
        self._routes: dict[int, set[Steps]] = defaultdict(set)
        self._results: dict[object, object] = {}
        self._surprising = any(defines(kind, "__missing__") and kind.__name__ != "Counter" for kind in reach.sampled)
        self._surprising |= any(defines(kind, "__next__") for kind in reach.sampled)

    def get(self, name: object) -> Value:
        return set(self._sets[name])

    def add(self, name: object, value: Value) -> None:
        known = self._sets[name]
        self.growth += len(value - known)
        known |= value

    def exact(self, thing: Any, holder: Any = None, label: Label | None = None) -> Value:
        if thing is GONE:
            return set()
        if label:
            self.reach.link(thing, holder, label, visit=False)
        self.objects[id(thing)] = thing
        role = role_of(type(thing))
        is_data = role.users or role.container or role.code or is_table(thing)
        if not (type(thing) in ATOMS or is_data) and id(thing) in self.reach.holders:
            self.deep[id(thing)] = thing  # Merely using it may change it, as with an iterator.
        return {(IS, id(thing))}

    def computed(self, function: Callable[..., Any], *operands: Value) -> Value | None:
        """The result of a pure operation on texts and numbers, if each operand is one of a few that are known."""
        known = [self._known(operand) for operand in operands]
        if any(not one or len(one) > _FEW_KEYS for one in known):
            return None
        try:
            results = [function(*choice) for choice in product(*known)]  # type: ignore[arg-type]
        except Exception:
            return None
        if any(type(result) not in (str, int) for result in results):
            return None
        return {place for result in results for place in self.exact(self._results.setdefault(result, result))}

    def new(self, site: object, held: Value) -> Value:
        self.add((NEW, site), held)
        return {(NEW, site)}

    def stored_in(self, place: Place, attribute: str | None = "") -> Value:
        """What the body itself may have put there: as items, and as this attribute. By default that is any."""
        if place[0] == NEW:
            return self.get(place)
        kinds = (IN,) if place[0] == IS else (IN, IS)
        return self.get(place).union(*map(self.get, (*kinds, *((kind, FIELD, attribute) for kind in kinds))))

    def _store(self, kind: int, where: Label, put: Value) -> None:
        for name in [(kind, FIELD, where[1]), (kind, FIELD, "")] if where[0] == FIELD else [kind]:
            self.add(name, put)

    def plain(self, value: Value) -> Value:
        """With each attribute that is used as data taken for something inside its owner."""
        return {place for place in _closure(value, self._behind_method) if place[0] != METHOD}

    def _behind_method(self, place: Place) -> Value:
        if place[0] != METHOD:
            return set()
        owner = (IN, place[1][1]) if place[1][0] == IS else self._further(place[1], (FIELD, place[2]))
        return {owner, *self.stored_in(owner, place[2] if _is_route(owner) else "")}

    def _further(self, place: Place, step: Label) -> Place:
        if not _is_route(place):
            return place
        steps, known = (*place[2], step), self._routes[place[1]]
        is_too_far = steps not in known and (len(steps) > _MOST_STEPS or len(known) >= _MOST_ROUTES)
        if is_too_far or step == (FIELD, "__dict__"):
            return IN, place[1], (*place[2], ALL)
        known.add(steps)
        return IN, place[1], steps

    def items(self, value: Value, keys: Value | None = None) -> Value:
        """What subscripting it with `keys` gives, or iterating over it."""
        found: Value = set()
        for place in self.plain(value):
            if place[0] == OUT or (place[0] == IS and type(self.objects[place[1]]) in ATOMS):
                found.add(OUTSIDE)
            elif place[0] == IS:
                found |= self._exact_items(thing := self.objects[place[1]], keys)
                found |= self.stored_in(place, None if type(thing) in (list, tuple, dict) else "")
            elif place[0] == IN:
                steps = [ANY] if (known := self._known(keys)) is None else [(KEY, key) for key in known]
                found |= {self._further(place, step) for step in steps}
                found |= self.stored_in(place, None if _is_route(place) else "")
                if self._surprising:
                    self.deep[place[1]] = self.objects[place[1]]
            elif place[0] == NEW:
                found |= self.stored_in(place) | {OUTSIDE}
        return found

    def within(self, value: Value) -> Value:
        """It, and everything that it holds at any depth."""
        return _closure(value, self._held_by)

    def _held_by(self, place: Place) -> Value:
        if place[0] == METHOD:
            return {place[1]}
        if place[0] in (NEW, IN):
            return self.stored_in(place) | {self._further(place, ALL)}
        return {(IN, place[1])} if place[0] == IS and self.is_mutable(place) else set()

    def are_lists(self, value: Value) -> bool:
        return all(place[0] == IS and is_a(self.objects[place[1]], list | tuple | str) for place in value)

    def is_mutable(self, place: Place) -> bool:
        kind = type(self.objects[place[1]])
        return not (kind in ATOMS or role_of(kind).code)

    def change(self, value: Value, put: Value, keys: Value | None = None, where: Label = ANY) -> None:
        """Its own items or attributes change: those at `keys`, or else `where` is one attribute, its end, or any."""
        for place in self.plain(value):
            if place[0] == NEW:
                self.add(place, put)
            elif place[0] == IN:
                self._store(IN, where, put)
                if len(place) == 2:
                    self.deep[place[1]] = self.objects[place[1]]
                else:
                    marks = [where] if (known := self._known(keys)) is None else [(KEY, key) for key in known]
                    self.routes.setdefault(place, set()).update(marks)
            elif place[0] == IS and type(thing := self.objects[place[1]]) not in ATOMS:
                self.add(place, put)
                self._store(IS, where, put)
                known, base = self._known(keys), (role := role_of(type(thing))).container
                known = _positions(thing, known) if base is list else known
                is_row = is_array(thing) and known and all(type(key) is int for key in known)
                if (
                    is_row
                    or (where == END and base is list)
                    or (base and issubclass(base, dict | list) and known is not None)
                ):
                    self.edges.setdefault(place[1], {}).update(dict.fromkeys(known or ()))
                elif where[0] == FIELD and role.users and not (base or role.native or role.code):
                    self.routes.setdefault((IN, place[1], ()), set()).add(where)
                elif role.open and not (
                    base or role.code or is_array(thing)
                ):  # A library keeps its items, as in a `UserDict`.
                    self.deep[place[1]] = thing
                else:
                    self.shallow[place[1]] = thing
                    self.add(_MOVED, {place})

    def change_all(self, value: Value) -> None:
        everything = self.within(value)
        self.change({place for place in everything if place[0] in (IN, NEW)}, everything)

    def _known(self, keys: Value | None) -> list[Any] | None:
        if keys is None or any(key[0] != IS or type(self.objects[key[1]]) not in (str, int) for key in keys):
            return None
        return [self.objects[key[1]] for key in keys]

    def _exact_items(self, thing: Any, keys: Value | None) -> Value:
        base, known = role_of(type(thing)).container, self._known(keys)
        if role_of(type(thing)).code:
            return {OUTSIDE}
        if base is None or len(self.objects) > _MOST_OBJECTS:
            return {(IN, id(thing))}
        some: Value = {(IN, id(thing), (ANY,))}
        is_mapping = issubclass(base, dict)
        made: Value = set()
        if keys is not None and getattr(thing, "default_factory", None):
            self.edges.setdefault(id(thing), {})
            made = self.new(id(thing), set())
        pairs: Iterable[tuple[Any, Label]]
        if is_mapping and known is not None:
            pairs = [(dict.get(thing, key, GONE), (KEY, key)) for key in known]
        elif base in (list, tuple) and (known := _positions(thing, known)) is not None:
            pairs = [(base.__getitem__(thing, key), (ITEM, key)) for key in known if key < base.__len__(thing)]
        elif base.__len__(thing) <= _FEW and base not in (set, frozenset):
            pairs = [(item, (ITEM, place)) for place, item in enumerate(base.__iter__(thing))]
            pairs += [(item, (VALUE, place)) for place, item in enumerate(base.values(thing))] if is_mapping else []
        elif is_mapping and all(map(callable, islice(base.values(thing), _MOST_OBJECTS))):
            pairs = [(item, (VALUE, place)) for place, item in enumerate(base.values(thing))]
            made |= {OUTSIDE}
        else:
            return made | some
        has_moved = (IS, id(thing)) in self._sets[_MOVED]
        if has_moved and base.__len__(thing) > _FEW:
            made |= some
        elif has_moved and keys is not None:
            made |= self._exact_items(thing, None)
        return made.union(*(self.exact(item, thing, label) for item, label in pairs))


def _is_route(place: Place) -> bool:
    return place[0] == IN and len(place) > 2 and place[2][-1] != ALL


def _positions(items: Any, keys: list[Any] | None) -> list[int] | None:
    """A place that is counted from the end moves on as items are appended."""
    if keys is None or any(type(key) is not int or key < -_FEW for key in keys):
        return None
    size = role_of(type(items)).container.__len__(items)  # type: ignore[union-attr]
    return [place for key in keys for place in ([key] if key >= 0 else range(max(size + key, 0), size))]


def is_table(thing: Any) -> bool:
    """An array or a data frame, whose methods are known by name."""
    return type(thing).__module__.partition(".")[0] in ("numpy", "pandas") and defines(type(thing), "shape")


def _closure(value: Value, step: Callable[[Place], Value]) -> Value:
    """These places, and all that any number of steps leads to."""
    found: Value = set()
    pending = list(value)
    while pending:
        if (place := pending.pop()) not in found:
            found.add(place)
            pending += step(place)
    return found
