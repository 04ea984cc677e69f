"""What a tool's body can get at, found by following the names in its code from its arguments and globals.

The walk goes level by level, and takes all objects of one class together. It copies what it passes, so that changes
can be found afterwards. It has an allowance of work, counted in items, and says when that did not cover everything.
"""

from __future__ import annotations

import io
import sys
from functools import cache
from itertools import compress, islice, repeat
from operator import is_, not_
from types import CellType, CodeType, FunctionType, ModuleType

from lookahead.script import state
from lookahead.script.data import roles
from lookahead.script.data.images import Fields, Image
from lookahead.script.data.paths import (
    ATOMS,
    BASE,
    CELL,
    FIELD,
    ITEM,
    MODULE,
    REFERENT,
    RESULT,
    VALUE,
    Label,
    held_by,
    is_users_module,
    peek,
    step,
)
from lookahead.script.data.roles import Role, role_of
from lookahead.script.origin import is_users

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Container, Iterable
    from typing import Any

_CONTAINER, _OBJECT = 4, 40  # What one costs beside its items, and what one that takes a step in Python does.
_SAMPLE = 8  # Items that are followed of a container that is too large, to learn what kind of thing it holds.
_THREADS = frozenset({"threading", "concurrent", "concurrent.futures"})
_HOLDERS = frozenset({"csv", "_csv", "argparse"})  # Their objects hold the script's own files and data.
_VIEWS = frozenset({"builtins.dict_values", "builtins.dict_items", "builtins.mappingproxy"})
_PARTS = ("__self__", "__func__", "fget", "fset", "fdel", "func", "args", "keywords")
_CALLED_BACK = ("write", "flush", "read", "readline")  # A library calls these on an object that it is given.
_ANY_ATTRIBUTE = frozenset("getattr setattr vars __dict__ __getattribute__ attrgetter methodcaller asdict".split())
_ANY_GLOBAL = frozenset({"globals", "eval", "exec", "modules", "import_module", "__import__"})


@cache
def names_in(code: CodeType) -> tuple[str, ...]:
    inner = (name for constant in code.co_consts if type(constant) is CodeType for name in names_in(constant))
    return tuple(dict.fromkeys((*code.co_names, *inner)))


class Reach:
    def __init__(self, roots: tuple[Any, ...], allowance: float, ignored: Container[int] = ()) -> None:
        """`roots` holds the function and its arguments. This follows only what the script's own code names."""
        self.roots, self.allowance = roots, allowance
        self.http = False  # It has an HTTP client to hand.
        self.connections = False  # It has something to hand through which it could act outside, unseen.
        self.libraries: set[str] = set()
        self.holders: dict[int, Any] = {id(roots): None}  # For each object found, its image, or its holder and label.
        self.images: list[Any] = []
        self.slots: dict[tuple[int, str], tuple[Any, Any]] = {}  # Owners and values.
        self.special: dict[object, tuple[state.Kind, Any]] = {}
        self.left_out: list[Any] = []  # What the allowance did not cover.
        self.classes: set[type] = set()
        self.sampled: set[type] = set()  # Classes that were seen inside what was left out.
        self.has_library_objects = False
        self._ignored = ignored
        self._home = getattr(roots[0], "__globals__", None)
        self._visited: dict[int, Any] = {}
        self._level: list[Any] = []
        self._later: list[Any] = []  # Objects of libraries, whose insides say nothing of what the script's code does.
        self._named = True
        self._names = set(_CALLED_BACK)
        self._owners: list[tuple[Any, bool]] = []  # Namespaces and images of fields, and whether any name may be used.
        self._followed: dict[int, set[str]] = {}
        for place, thing in enumerate(roots):
            self.link(thing, roots, (ITEM, place))
        self._walk()

    @property
    def threads(self) -> bool:
        """Whether it can hand work to other threads."""
        return not (self.libraries.isdisjoint(_THREADS) and self._names.isdisjoint(_THREADS))

    def extend(self, things: Iterable[Any] = (), again: bool = False) -> None:
        """Go on into what only libraries or reflection can get at, and into `things`, which have been linked.

        `again` is for things that hold some of what was left out.
        """
        if again:
            self._visited = {identity: thing for identity, thing in self._visited.items() if _is_code(thing)}
        flags = self.http, self.connections, set(self.libraries)
        self._named = False
        things = [*things, *self._later]
        self._later = []
        for thing in things:
            self._visited.pop(id(thing), None)
        self._level += things
        self._walk()
        self.http, self.connections, self.libraries = flags

    def copy_alone(self, things: list[Any]) -> None:
        """Copy these, and nothing that is inside them."""
        owners, self._owners = self._owners, []
        self._named = False
        for thing in things:
            self._visit(type(thing), [thing])
        self._level, self._owners = [], owners

    def visited(self) -> list[Any]:
        return list(self._visited.values())

    def link(self, thing: Any, holder: Any, label: Label, visit: bool = True) -> None:
        if type(thing) not in ATOMS:
            self.holders.setdefault(id(thing), (holder, label, thing))
            if visit:
                self._level.append(thing)

    def slot(self, owner: Any, name: str, visit: bool = True) -> None:
        if (key := (id(owner), name)) not in self.slots:
            self.slots[key] = owner, (value := peek(owner, name))
            self.link(value, owner, (FIELD, name), visit)

    def _walk(self) -> None:
        while self._level or self._follow_names():
            level, self._level = self._level, []
            fresh = dict(zip(map(id, level), level, strict=True))
            for identity in fresh.keys() & self._visited.keys():
                del fresh[identity]
            self._visited.update(fresh)
            things = list(fresh.values())
            kinds = list(map(type, things))
            for kind in dict.fromkeys(kinds):
                self._visit(kind, list(compress(things, map(is_, kinds, repeat(kind)))))

    def _visit(self, kind: type, things: list[Any]) -> None:
        role = role_of(kind)
        if role.code:
            for thing in things:
                self._code(thing, kind)
            return
        self.classes.add(kind)
        if role.container:
            self._contents(role.container, things)
            if kind.__module__ == "builtins":
                return
        if role.users:
            self._class(things[0], constructed=False)
        else:
            self._library(kind.__module__ if kind.__module__ != "builtins" else None)
            self.connections |= role.connects
        if role.native or role.opaque or roles.is_special(role) or isinstance(things[0], io.IOBase):
            for thing in self._afford(things, _OBJECT):
                self._one(thing, role)
        elif role.users or role.container or not self._postpones(kind, things):
            if not (role.users or role.container):
                things = [thing for thing in things if id(thing) not in self._ignored]
                self.has_library_objects = True
            self._fields(self._afford(things, _CONTAINER), role)

    def _postpones(self, kind: type, things: list[Any]) -> bool:
        if postpones := self._named and kind.__module__ not in _HOLDERS:
            self._later += things
        return postpones

    def _afford(self, things: list[Any], each: int) -> list[Any]:
        count = len(things) if len(things) * each <= self.allowance else max(int(self.allowance) // each, _SAMPLE)
        self.left_out += things[count:]
        self.allowance -= len(things[:count]) * each
        return things[:count]

    def _contents(self, base: Any, things: list[Any], is_fields: bool | None = None) -> None:
        """`is_fields` is for the dicts of objects: it says whether any of their attributes may be used."""
        lengths = list(map(base.__len__, things))
        if (cost := sum(lengths) + _CONTAINER * len(things)) > self.allowance:
            things, cost = self._smallest(base, things, lengths)
        self.allowance -= cost
        self.images.append(image := Image(base, things))
        if is_fields is None:
            self._take(image.items, image)
            self._take(image.values, image)
        else:
            self._owners.append((image, is_fields))

    def _smallest(self, base: Any, things: list[Any], lengths: list[int]) -> tuple[list[Any], int]:
        """Those that the allowance covers, and their cost."""
        order, cost, count = sorted(range(len(things)), key=lengths.__getitem__), 0, 0
        while count < len(order) and cost + lengths[order[count]] + _CONTAINER <= self.allowance:
            cost += lengths[order[count]] + _CONTAINER
            count += 1
        self.left_out += map(things.__getitem__, order[count:])
        if self._named and self.allowance > -_SAMPLE * _SAMPLE * _OBJECT and base not in (set, frozenset):
            for thing in map(things.__getitem__, order[count : count + _SAMPLE]):
                how, items = (VALUE, base.values(thing)) if issubclass(base, dict) else (ITEM, base.__iter__(thing))
                for place, item in enumerate(list(islice(items, _SAMPLE))):
                    self.link(item, thing, (how, place))
                    inner = islice(item.values(), _SAMPLE**2) if type(item) is dict else ()
                    self.sampled.update(map(type, (item, *inner)))
                    cost += _CONTAINER
        return list(map(things.__getitem__, order[:count])), cost

    def _take(self, items: list[Any], image: Any) -> None:
        if not ATOMS.issuperset(map(type, items)):
            found = list(compress(items, map(not_, map(ATOMS.__contains__, map(type, items)))))
            self.holders.update(dict.fromkeys(set(map(id, found)).difference(self.holders), image))
            self._level += found

    def _fields(self, things: list[Any], role: Role) -> None:
        is_open = role.open or not role.users
        for name in role.slots:
            self.images.append(fields := Fields(name, things))
            self._owners.append((fields, is_open))
            self.allowance -= _CONTAINER * len(things)
        if role.has_dict:
            self.images.append(fields := Fields("__dict__", things))
            dicts = [one for one in fields.values if type(one) is dict]
            self.holders.update(dict.fromkeys(set(map(id, dicts)).difference(self.holders), fields))
            self._contents(dict, dicts, is_open)
        elif role.name == "_thread._local":
            for thing in things:
                self.link(thing.__getattribute__("__dict__"), thing, (RESULT, "__dict__"))

    def _follow_names(self) -> bool:
        """Follow the attributes that the code seen so far may use. Returns whether that found anything."""
        reflects = not self._names.isdisjoint(_ANY_ATTRIBUTE | _ANY_GLOBAL)
        for owner, is_open in self._owners[:]:
            everything = (is_open or reflects) and not self._named
            kind, done = type(owner), self._followed.setdefault(id(owner), set())
            held = (owner.name,) if kind is Fields else owner.items if kind is Image else list(_namespace(owner))
            names = set(held) if everything else self._names.intersection(held)
            if kind is dict:  # The body may make a global, or an attribute of a class.
                names |= self._names
            elif issubclass(kind, type):
                names = {name for name in names | self._names if not name.startswith("__")}
            if names := names - done:
                done |= names
                if kind is Fields:
                    self._take(owner.values, owner)
                elif kind is Image:
                    self._take(list(compress(owner.values, map(names.__contains__, owner.items))), owner)
                else:
                    for name in sorted(names):
                        if not (kind is dict and name.startswith("__")):
                            self.slot(owner, name)
        return bool(self._level)

    def _one(self, thing: Any, role: Role) -> None:
        kind = type(thing)
        if watcher := roles.watcher_of(thing, role):
            self.special[id(thing)] = watcher, thing
            self.connections |= watcher is state.FILE
            if role.users:
                self._fields([thing], role)
        elif hasattr(kind, "cache_info"):
            self.link(peek(thing, "__wrapped__"), thing, (FIELD, "__wrapped__"))
            if (tool := getattr(thing, "__lookahead_tool__", None)) and not tool.prefetch:
                self.special[id(thing)] = state.CACHED_EFFECT, thing
        elif role.name == "_csv.writer" or role.name in _VIEWS:
            self._referents(thing)
        elif role.opaque or roles.is_special(role):
            for name in roles.watched_slots(role):
                self.slot(thing, name)
        elif not (hasattr(kind, "getrandbits") or roles.is_standard(thing) or self._postpones(kind, [thing])):
            self._native(thing, role)

    def _native(self, thing: Any, role: Role) -> None:
        from lookahead.script.data import native

        watcher, cost = native.kind_of(thing)
        if cost > self.allowance:
            self.left_out.append(thing)
            return
        self.allowance -= cost
        self.special[id(thing)] = watcher, thing
        if role.users:
            self._fields([thing], role)
        if watcher is native.CELLS:
            self.link(thing.tolist(), thing, (RESULT, "tolist"))
        elif not (isinstance(thing, io.IOBase) or hasattr(type(thing), "_constructor")):
            self._referents(thing)

    def _referents(self, thing: Any) -> None:
        for place, held in enumerate(held_by(thing)):
            self.link(held, thing, (REFERENT, place))

    def _code(self, thing: Any, kind: type) -> None:
        if kind is FunctionType:
            self._function(thing)
        elif kind is CellType:
            self.slot(thing, "cell_contents")
        elif issubclass(kind, ModuleType):
            self._module(thing)
        elif issubclass(kind, type):
            self._class(thing, constructed=True)
        else:
            for name in _PARTS:
                self.link(peek(thing, name), thing, (FIELD, name))

    def _function(self, function: Any) -> None:
        self.link(function.__dict__.get("__wrapped__"), function, (FIELD, "__wrapped__"))
        code, namespace = function.__code__, function.__globals__
        if namespace is not self._home and not is_users(code.co_filename):
            self._library(function.__module__)
            return
        names = names_in(code)
        self._note_names(names)
        self.link(namespace, function, (FIELD, "__globals__"), visit=False)
        self._visited[id(namespace)] = namespace
        for name in names:
            self.slot(namespace, name)
        if not _ANY_GLOBAL.isdisjoint(names):
            self._contents(dict, [namespace], True)
        for place, cell in enumerate(function.__closure__ or ()):
            self.link(cell, function, (CELL, place))
        for name in "__defaults__", "__kwdefaults__":
            self.link(getattr(function, name), function, (FIELD, name))
        if function.__dict__ or function.__name__ in names:
            self.link(function.__dict__, function, (FIELD, "__dict__"), visit=False)
            self._contents(dict, [function.__dict__], False)

    def _note_names(self, names: tuple[str, ...]) -> None:
        if "random" in names or "uuid" in names:  # It may be imported in the body.
            self._draws()
        if "environ" in names:
            self.special["environ"] = state.ENVIRONMENT, None
        if "chdir" in names:
            self.special["cwd"] = state.WORKING_FOLDER, None
        self.http |= not roles.HTTP.isdisjoint(names)
        self.connections |= not roles.DRIVERS.isdisjoint(names)
        for name in sys.modules.keys() & names:  # The body may import it.
            if is_users_module(name):
                self.link(sys.modules[name], self.roots, (MODULE, name))
        self._names.update(names)

    def _module(self, module: ModuleType) -> None:
        name = module.__name__
        if name in sys.builtin_module_names:
            return
        if is_users_module(name):
            self.link(module.__dict__, module, (FIELD, "__dict__"), visit=False)
            self._visited[id(module.__dict__)] = module.__dict__
            self._owners.append((module.__dict__, False))
        else:
            self._library(name)

    def _library(self, module: object) -> None:
        """Any library may draw random numbers, and the script's own draws go on from there."""
        if isinstance(module, str):
            self._draws()
            package = module.partition(".")[0]
            self.libraries.add(package)
            self.http |= package in roles.HTTP or module in roles.HTTP or package.startswith("langchain")
            self.connections |= package in roles.DRIVERS
            if package in ("numpy", "pandas", "scipy", "sklearn"):
                self.special["numpy"] = state.NUMPY_RANDOM, None

    def _draws(self) -> None:
        self.special["draws"] = state.DRAWS, None
        self.special["random"] = state.SHARED_RANDOM, None

    def _class(self, thing: Any, constructed: bool) -> None:
        """`thing` is a class, or an object of the class meant."""
        cls = step(thing, (BASE, 0))
        for place, base in enumerate(cls.__mro__[:-1]):
            if not is_users_module(base.__module__):
                self._library(base.__module__)
                continue
            self.link(base, thing, (BASE, place), visit=False)
            if id(base) not in self._followed:
                self._followed[id(base)] = set()
                self._owners.append((base, role_of(cls).open))
            for name, value in list(base.__dict__.items()):
                is_used = constructed or name not in ("__init__", "__post_init__")
                if name.startswith("__") and type(value) is FunctionType and is_used:
                    self.link(value, base, (FIELD, name))


def _is_code(thing: Any) -> bool:
    return role_of(type(thing)).code or (type(thing) is dict and "__builtins__" in thing)


def _namespace(owner: Any) -> Any:
    return owner if type(owner) is dict else owner.__dict__
