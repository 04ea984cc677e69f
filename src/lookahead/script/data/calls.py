"""What getting an attribute of a value, or calling it, may give and may change."""

from __future__ import annotations

import sys
from functools import partial
from types import BuiltinMethodType, FunctionType, MemberDescriptorType, MethodType, ModuleType

from lookahead.script.data import habits, sources
from lookahead.script.data.paths import (
    ATOMS,
    BASE,
    FIELD,
    GONE,
    MODULE,
    defines,
    is_a,
    is_dispatcher,
    is_users_module,
    module_name,
    peek,
)
from lookahead.script.data.places import (
    ANY,
    BOUND,
    CODE,
    END,
    IN,
    IS,
    METHOD,
    NEW,
    OUT,
    OUTSIDE,
    CannotTell,
    Place,
    Places,
    Value,
    is_table,
)
from lookahead.script.data.roles import role_of
from lookahead.script.origin import is_users

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any

    from lookahead.script.data.reach import Reach


class Arguments:
    def __init__(self, listed: list[Value], named: dict[str, Value] | None = None, spread: Value | None = None) -> None:
        """`spread` may go to any parameter."""
        self.listed, self.named, self.spread = listed, named or {}, spread or set()

    def after(self, first: Value) -> Arguments:
        return Arguments([first, *self.listed], self.named, self.spread)

    def all(self) -> Value:
        return self.spread.union(*self.listed, *self.named.values())


def is_slot(member: object) -> bool:
    return type(member) is MemberDescriptorType or type(member).__name__ == "_tuplegetter"


def _is_data(owner: object) -> bool:
    return not (is_a(owner, ModuleType | type | None) or defines(type(owner), "getrandbits"))


class Calls(Places):
    enter: Callable[[Place, Arguments], Value]  # Follows a function of the script's.

    def __init__(self, reach: Reach) -> None:
        super().__init__(reach)
        self._classes: list[Any] | None = None
        self._active: set[object] = set()

    def attribute(self, value: Value, name: str) -> Value:
        found: Value = set()
        for place in self.plain(value):
            if place[0] == IS:
                found |= self._exact_attribute(place, self.objects[place[1]], name)
            elif place[0] == OUT:
                found.add(place)
            elif place[0] in (IN, NEW):
                found |= {(METHOD, place, name)} | self.members(place, name)
        return found

    def members(self, place: Place, name: str) -> Value:
        """What the script's own classes define under this name, for an object that is, or may be, of one of them."""
        if place[0] == IS and type(self.objects[place[1]]) not in ATOMS:
            things = [self.objects[place[1]]]
        else:
            things = self._all_classes() if place[0] in (IN, NEW) else []
        found: Value = set()
        for thing in things:
            cls = thing if is_a(thing, type) else type(thing)
            for number, base in enumerate(cls.__mro__):
                if (member := peek(base, name)) is not GONE and is_users_module(base.__module__):
                    self.exact(base, thing, (BASE, number))
                    found |= self._bind(member, base, name, place, self.exact(cls, thing, (BASE, 0)))
        return found

    def setters(self, place: Place, name: str, value: Value) -> None:
        """Setting an attribute may run code of the script's."""
        self.protocol({place}, "__setattr__", value | {OUTSIDE}, name)
        for cls in [type(self.objects[place[1]])] if place[0] == IS else self._all_classes():
            if any(
                defines(type(member := peek(base, name)), "__set__") and not is_slot(member) for base in cls.__mro__
            ):
                self.change_all({place} | value)

    def protocol(self, value: Value, names: str, operands: Value, site: object) -> Value:
        """Python calls these special methods by itself."""
        found: Value = set()
        for place in self.plain(value):
            if place[0] != IS or role_of(type(self.objects[place[1]])).users:
                for name in names.split():
                    found |= self.call(self.members(place, name), Arguments([], {}, operands), site)
        return found

    def call(self, callee: Value, given: Arguments, site: object) -> Value:
        found: Value = set()
        for place in callee:
            if place[0] == CODE:
                found |= self.enter(place, given)
            elif place[0] == BOUND:
                found |= self.call({place[1]}, given.after({place[2]}), site)
            elif place[0] == METHOD:
                found |= self._method(place[1], place[2], given, site)
            elif place[0] == IS:
                found |= self._exact_call(place, self.objects[place[1]], given, site)
            elif place[0] == IN:
                raise CannotTell
            elif place[0] == NEW:  # Such as a partial, which holds a function and some of its arguments.
                found |= self._library(habits.PICKS, Arguments([{place}, given.all()]), site)
                found |= self.protocol({place}, "__call__", given.all(), site)
            else:
                found |= self._library(habits.READS, given, site)
        return found

    def call_inherited(self, owners: Value, name: str, given: Arguments, site: object) -> Value:
        """Through `super()`. It may be any of the script's methods of that name, or a library's."""
        members = set().union(*(self.members(place, name) for place in self.plain(owners)))
        if name == "__new__" or any(place[0] == IS and is_a(self.objects[place[1]], type) for place in owners):
            raise CannotTell
        return self.call(members, given, site) | self._library(habits.CHANGES, given.after(owners), site)

    def _all_classes(self) -> list[Any]:
        if self._classes is None:
            self._classes = [kind for kind in self.reach.classes if role_of(kind).users]
            for module, name, cls in sources.classes():
                self.exact(sys.modules[module], self.reach.roots, (MODULE, module))
                self.exact(cls, sys.modules[module], (FIELD, name))
                self._classes.append(cls)
            self._classes = [cls for cls in dict.fromkeys(self._classes) if id(cls) in self.reach.holders]
        return self._classes

    def _bind(self, member: Any, base: type, name: str, place: Place, cls: Value) -> Value:
        value = self.exact(member, base, (FIELD, name))
        on_class = place[0] == IS and is_a(self.objects[place[1]], type)
        if type(member) in (staticmethod, classmethod):
            inner = self.exact(member.__func__, member, (FIELD, "__func__"))
            return inner if type(member) is staticmethod else {(BOUND, one, owner) for one in inner for owner in cls}
        if on_class or not defines(type(member), "__get__"):
            return value | self.stored_in((IS, id(base)))
        if is_slot(member):
            return self.items({place}) if is_a(base, type) and issubclass(base, tuple) else set()
        if callable(member):
            return {(BOUND, one, place) for one in value}
        if not is_a(member, property):  # Such as a cached property.
            self.change({place}, self.new(id(member), self.within({place})))
        part = "fget" if is_a(member, property) else "func"
        if not callable(getter := peek(member, part)):
            raise CannotTell
        return self.call(self.exact(getter, member, (FIELD, part)), Arguments([{place}]), id(member))

    def _exact_attribute(self, place: Place, thing: Any, name: str) -> Value:
        role = role_of(type(thing))
        if type(thing) in ATOMS:
            return {OUTSIDE}
        if is_a(thing, ModuleType):
            names = peek(thing, "__dict__")
            if is_users_module(module_name(thing)):
                self.exact(names, thing, (FIELD, "__dict__"))
                return self.exact(peek(thing, name), thing, (FIELD, name)) | self.get((IS, id(names), name))
            member = names.get(name, GONE)
            return self.exact(member) if callable(member) or is_a(member, ModuleType) else {OUTSIDE}
        if is_a(thing, type):
            inherited = None if is_users_module(thing.__module__) else getattr(thing, name, None)
            return (
                self.exact(inherited) if callable(inherited) else self.members(place, name) or {(METHOD, place, name)}
            )
        if role.opaque:
            return {OUTSIDE}
        if name == "__dict__":
            self.deep[place[1]] = thing
        fields = peek(thing, "__dict__") if role.users or type(thing) is FunctionType else None
        own = peek(thing, name) if name in role.slots or (type(fields) is dict and name in fields) else GONE
        members = self.members(place, name)
        found = self.exact(own, thing, (FIELD, name)) | members
        if not found:
            found = {(METHOD, place, name)} | self.protocol({place}, "__getattr__", {OUTSIDE}, name)
        return (
            found
            | self.get((IS, place[1], name))
            | (self.stored_in((IS, None), name) if role.users and not members else set())
        )

    def _exact_call(self, place: Place, thing: Any, given: Arguments, site: object) -> Value:
        kind = type(thing)
        if kind in ATOMS:
            return set()
        if kind is FunctionType and is_users(thing.__code__.co_filename):
            return self.enter(place, given)
        if kind is MethodType and is_users_module(getattr(thing.__func__, "__module__", None)):
            owner = self.exact(thing.__self__, thing, (FIELD, "__self__"))
            return self.call(self.exact(thing.__func__, thing, (FIELD, "__func__")), given.after(owner), site)
        if kind in (MethodType, BuiltinMethodType) and id(thing) in self.reach.holders and _is_data(thing.__self__):
            method = self.attribute(self.exact(thing.__self__, thing, (FIELD, "__self__")), thing.__name__)
            return self.call(method, given, site)
        if kind is partial:
            parts = [self.exact(getattr(thing, name), thing, (FIELD, name)) for name in ("func", "args", "keywords")]
            return self.call(parts[0], Arguments([], {}, given.all() | self.items(parts[1] | parts[2])), site)
        if is_a(thing, type) and is_users_module(thing.__module__):
            made = self.new(site, given.all())
            for name in "__init__", "__post_init__":
                written = {one for one in self.members(place, name) if self._has_source(one)}
                self.call(written, given.after(made), site)
            return made
        if role_of(kind).users:
            return self.call(self.members(place, "__call__"), given, site)
        if is_dispatcher(thing):
            raise CannotTell
        wrapped = GONE if is_a(thing, type) else peek(thing, "__wrapped__")
        if is_users_module(getattr(wrapped, "__module__", None)):
            return self.call(self.exact(wrapped, thing, (FIELD, "__wrapped__")), given, site)
        name = getattr(thing, "__name__", "")
        if name in ("eval", "exec", "globals", "locals", "super", "__import__", "import_module"):
            raise CannotTell
        return self._library(habits.of_function(thing), given, site)

    def _has_source(self, place: Place) -> bool:
        code = getattr(self.objects[place[1]], "__code__", None) if place[0] == IS else None
        return code is not None and not code.co_filename.startswith("<")

    def _method(self, owner: Place, name: str, given: Arguments, site: object) -> Value:
        thing = self.objects[owner[1]] if owner[0] == IS else None
        receiver, first = {owner}, given.listed[0] if given.listed and not given.spread else None
        is_builtin = owner[0] != IS or role_of(type(thing)).container or is_table(thing)
        if owner[0] == IN and name == "partition" and "numpy" not in sys.modules:
            return {OUTSIDE}
        if name in habits.CHANGE_RECEIVER and is_builtin:
            put = given.all() | self.items(given.all())
            is_keyed = name == "setdefault" if owner[0] == IN else name in ("setdefault", "pop") and is_a(thing, dict)
            keys = first if is_keyed else None
            self.change(receiver, put, keys, END if name in ("append", "extend") else ANY)
            self._call_back(given, receiver, site)
            return self.items(receiver, keys) | given.all() | self.new(site, self.items(receiver))
        if name == "get" and is_builtin:
            return self.items(receiver, first) | given.all() | {OUTSIDE}
        if name in habits.COPY_RECEIVER and is_builtin and not is_table(thing):
            items = self.items(receiver | given.all())
            views = receiver if owner[0] == IN and name in ("values", "items") and "pandas" in sys.modules else set()
            pairs = self.new((site, name), items | views) if name in ("items", "most_common", "tolist") else set()
            return self.new(site, pairs | views | (set() if name == "items" else items))
        if hasattr(str, name) and is_builtin and not is_table(thing) and not name.startswith("_"):
            return {OUTSIDE}
        is_scripts = owner[0] != IS and bool(self.members(owner, name))
        if is_builtin and (habits.only_reads(name) or is_scripts) and name not in habits.CHANGE_ARGUMENTS:
            return self._library(habits.PICKS, given.after(receiver), site)
        return self._library(habits.CHANGES, given.after(receiver), site)

    def _library(self, habit: int, given: Arguments, site: object) -> Value:
        everything = given.all()
        if habit == habits.CHANGES or not {"out", "inplace"}.isdisjoint(given.named):
            self.change_all(everything)
        results = self._call_back(given, everything, site)
        results |= self.protocol(everything, "__iter__ __next__", set(), site)
        self.protocol({place for place in everything if place[0] == IS}, "flush read readline write", {OUTSIDE}, site)
        if habit == habits.READS:
            return {OUTSIDE}
        if habit in (habits.LISTS, habits.PAIRS):
            items = self.items(everything | results) | results
            return self.new(site, items if habit == habits.LISTS else self.new((site, "pair"), items))
        if habit == habits.COPIES:
            items = self.items(everything | results) | results | set().union(*given.named.values())
            return self.new(site, items | self.items(items) | self.new((site, "pair"), items))
        if habit == habits.CHOOSES:
            is_only = len(given.listed) == 1 and not given.spread and "default" not in given.named
            return self.items(everything | results) | results | (set() if is_only else everything)
        held = self.within(everything | results)
        return self.new(site, held) | {place for place in held if place[0] not in (CODE, BOUND)}

    def _call_back(self, given: Arguments, data: Value, site: object) -> Value:
        """A library may call any function that it is given, with any of the data."""
        functions = {place for place in self.within(given.all()) if self._is_function(place)}
        if not functions or (key := ("calling", site)) in self._active:
            return set()
        self._active.add(key)
        try:
            return self.call(functions, Arguments([], {}, self.within(data) - functions), site)
        finally:
            self._active.discard(key)

    def _is_function(self, place: Place) -> bool:
        if place[0] == METHOD:
            return place[2] in habits.CHANGE_RECEIVER
        is_callable = place[0] == IS and callable(thing := self.objects[place[1]])
        return place[0] in (CODE, BOUND) or (is_callable and not (is_a(thing, type) and thing in ATOMS))
