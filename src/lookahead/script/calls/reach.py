"""A look at the data that a tool can reach from its arguments and the names in its code. Nothing is restored from it.

Two looks, before and after a body, tell whether it changed anything, and which values it added. A look has a budget, so
its cost does not grow with the data: of a container that is too large, it takes the length and the last items. It
runs none of the script's code.
"""

from __future__ import annotations

import os
import sys
from collections import deque
from contextlib import suppress
from functools import cache, partial
from itertools import islice
from types import CodeType, FunctionType, MemberDescriptorType, MethodType, ModuleType

from lookahead.core import stubs
from lookahead.process.origin import is_users
from lookahead.record.arguments import is_credential
from lookahead.record.values import ATOMS

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, Collection
    from typing import Any

_OBJECT_COST = 16  # In units of the budget. An item of a container costs 1, which is about 0.15 microseconds.
_TAIL = 8
CONTAINERS = dict, list, tuple, set, frozenset, deque
# Objects of these packages never change, or change in ways that the script cannot come to depend on.
_INERT = frozenset(
    """__future__ _ssl _thread abc dataclasses datetime decimal enum fractions ipaddress logging lookahead pathlib re
    ssl string typing uuid zoneinfo""".split()
)
_INERT_BUILT_INS = frozenset(
    """builtin_function_or_method code ellipsis getset_descriptor member_descriptor method_descriptor object range
    slice wrapper_descriptor""".split()
)


class Look:
    def __init__(self, roots: Collection[Any], budget: int, follows_code: bool = True) -> None:
        self.leaves: list[Any] = []  # The numbers and texts that it found, and the lengths of containers.
        self.objects: list[Any] = [list(roots)]  # All else, in an order that equal data gives in any process.
        self.foreign: list[Any] = []  # Objects of libraries, whose insides it cannot see.
        self.libraries: set[str] = set()  # The modules and packages that it met.
        self.names: set[str] = set()  # Those in the code.
        self._codes: list[CodeType] = []
        self.is_whole = True
        self._has_loose_order = False
        self._budget, self._follows_code = budget, follows_code
        self._seen: dict[int, int] = {}
        try:
            for thing in self.objects:  # It grows meanwhile.
                if self._budget < 0:
                    self.is_whole = False
                    break
                self._budget -= _OBJECT_COST
                kind: Any = type(thing)
                _reader_of(kind)(self, thing)
        except Exception:  # Another thread has changed a container, or a class objects to being looked at.
            self.is_whole = False

    @property
    def numbers(self) -> dict[int, int]:
        """Each object's place among `objects`, by its id."""
        return self._seen

    @property
    def is_repeatable(self) -> bool:
        """Whether equal data would give the same leaves. How far it got may depend on the order of a set of objects."""
        return self.is_whole or not self._has_loose_order

    @property
    def imports(self) -> set[str]:
        """The modules that the code imports for itself."""
        import dis

        codes = list(self._codes)
        for code in codes:  # It grows meanwhile.
            codes += [one for one in code.co_consts if type(one) is CodeType]
        importing = [code for code in codes if dis.opmap["IMPORT_NAME"] in code.co_code[::2]]
        return {one.argval for code in importing for one in dis.get_instructions(code) if one.opname == "IMPORT_NAME"}

    def let_go(self) -> None:
        """The body has to be able to free what it drops."""
        self.objects, self.foreign = [], []

    def equals(self, other: Look) -> bool:
        return self.leaves == other.leaves and self._seen == other._seen

    def _take(self, items: Collection[Any]) -> None:
        self._budget -= len(items)
        if ATOMS.issuperset(map(type, items)):
            self.leaves += items
            return
        for item in items:
            if type(item) in ATOMS:
                self.leaves.append(item)
                continue
            self._budget -= _OBJECT_COST // 4
            if (number := self._seen.setdefault(id(item), len(self.objects))) == len(self.objects):
                self.objects.append(item)
            self.leaves.append((number,))

    def _container(self, thing: Any, base: Any) -> None:
        size = base.__len__(thing)
        self.leaves.append(size)
        is_small = size * 4 <= self._budget or size <= _TAIL
        self.is_whole &= is_small
        for part in (dict.keys(thing), dict.values(thing)) if base is dict else [thing]:
            kind: Any = type(part) if base is dict else base
            if is_small:
                count = len(self.objects)
                self._take(list(kind.__iter__(part)))
                self._has_loose_order |= base in (set, frozenset) and len(self.objects) > count
            elif base is tuple:
                self._take(kind.__getitem__(part, slice(-_TAIL, None)))
            elif base not in (set, frozenset):
                self._take(list(islice(kind.__reversed__(part), _TAIL)))

    def _instance(self, thing: Any) -> None:
        kind: Any = type(thing)
        fields = attributes(thing) | slots_of(thing, is_users=True)
        self._take([kind, *fields])
        if not self._follows_code:
            fields = {name: value for name, value in fields.items() if not is_credential(str(name))}
        self._take(list(fields.values()))

    def _function(self, function: Any) -> None:
        if function.__dict__:
            self._take([value for name, value in function.__dict__.items() if name != "__lookahead_tool__"])
        if not is_users(function.__code__.co_filename):
            return self._library(function.__globals__.get("__name__"))
        if not self._follows_code:
            return None
        names, found = _names(code := stubs.original(function.__code__)), function.__globals__
        self.names.update(names)
        self._codes.append(code)
        named = [found[name] for name in names if name in found]
        for cell in function.__closure__ or ():
            with suppress(ValueError):
                named.append(cell.cell_contents)
        for module in named:  # It grows meanwhile.
            if type(module) is ModuleType and _is_users_module(module) and len(named) < self._budget:
                named += [one for name in names if (one := vars(module).get(name, module)) is not module]
        if "globals" in names or "exec" in names or "eval" in names:
            named.append(found)
        self._take([*named, *(function.__defaults__ or ()), *(function.__kwdefaults__ or {}).values()])

    def _class(self, kind: type) -> None:
        for base in kind.__mro__[:-1]:
            if not _is_users_class(base):
                self._library(base.__module__)
            elif self._follows_code:
                self._take([one for name, one in vars(base).items() if name[:2] != "__" or type(one) in _MEMBERS])

    def _module(self, module: ModuleType) -> None:
        if not _is_users_module(module):
            self._library(attributes(module).get("__name__"))

    def _library(self, module: object) -> None:
        if type(module) is str:
            self.libraries.update((module, module.partition(".")[0]))

    def _bytes(self, thing: Any) -> None:
        try:
            with memoryview(thing) as view:
                self._budget -= view.nbytes // 24
                if self._budget < 0:
                    self.is_whole = False
                elif "O" in view.format:  # It holds the addresses of objects.
                    self.foreign.append(thing)
                else:  # In a tuple it is compared within the process only, since a new array may hold stale memory.
                    self.leaves.append((view.tobytes(),) if self._follows_code else view.tobytes())
        except (TypeError, ValueError):  # Its kind of item has no format.
            self.foreign.append(thing)

    def _foreign(self, thing: Any) -> None:
        self._library(type(thing).__module__)
        if thing is not os.environ and thing is not sys.stdout and thing is not sys.stderr:
            self.foreign.append(thing)


_MEMBERS = FunctionType, staticmethod, classmethod, property
_PARTS = {
    MethodType: ("__func__", "__self__"),
    partial: ("func", "args", "keywords"),
    staticmethod: ("__func__",),
    classmethod: ("__func__",),
    property: ("fget", "fset"),
}


@cache
def _reader_of(kind: Any) -> Callable[[Look, Any], None]:
    module = str(kind.__module__)
    if kind is FunctionType:
        return Look._function
    if issubclass(kind, type):
        return Look._class
    if issubclass(kind, ModuleType):
        return Look._module
    if kind in _PARTS:
        return lambda look, thing: look._take([getattr(thing, name) for name in _PARTS[kind]])
    if kind.__name__ == "builtin_function_or_method":
        return lambda look, thing: look._take([thing.__self__])
    if kind is bytearray or (module, kind.__name__) in (("numpy", "ndarray"), ("array", "array")):
        return Look._bytes
    if module.partition(".")[0] in _INERT or (module == "builtins" and kind.__name__ in _INERT_BUILT_INS):
        return lambda look, _: look._library(module)
    readers: list[Callable[[Look, Any], None]] = []
    if base := next((base for base in CONTAINERS if issubclass(kind, base)), None):
        readers.append(lambda look, thing: look._container(thing, base))
    if _is_users_class(kind) or (module, kind.__name__) in (("types", "SimpleNamespace"), ("argparse", "Namespace")):
        readers.append(Look._instance)
        in_c = next(base for base in kind.__mro__ if base.__flags__ & 1 << 8)  # Such classes are immutable.
        if in_c.__module__ not in ("builtins", "collections", "types", "typing"):
            readers.append(Look._foreign)
    elif not readers:
        return Look._foreign

    def read_all(look: Look, thing: Any) -> None:
        for read in readers:
            read(look, thing)

    return readers[0] if len(readers) == 1 else read_all


def attributes(thing: Any) -> dict[str, Any]:
    """Asking the object itself would wake a lazy proxy or module."""
    try:
        fields = object.__getattribute__(thing, "__dict__")
    except AttributeError:
        return {}
    return fields if type(fields) is dict else {}


def slots_of(thing: Any, is_users: bool = False) -> dict[str, Any]:
    """The fields in the slots that the user's classes define, or else in those of the others."""
    fields, kind = {}, type(thing)
    for name, slot in _slots(kind, is_users):  # type: ignore[arg-type]
        with suppress(AttributeError):
            fields[name] = slot.__get__(thing)
    return fields


@cache
def _slots(kind: type, is_users: bool) -> list[tuple[str, Any]]:
    members = [item for base in kind.__mro__ if _is_users_class(base) == is_users for item in vars(base).items()]
    return [(name, slot) for name, slot in members if type(slot) is MemberDescriptorType]


def _is_users_module(module: object) -> bool:
    names = attributes(module)
    return names.get("__name__") == "__main__" or (type(file := names.get("__file__")) is str and is_users(file))


@cache
def _is_users_class(kind: type) -> bool:
    return _is_users_module(sys.modules.get(str(kind.__module__)))


def let_go() -> None:
    """Keep the script's classes alive no longer."""
    for cached in _reader_of, _slots, _is_users_class:
        cached.cache_clear()


_known_names: dict[int, tuple[CodeType, tuple[str, ...]]] = {}  # By id, since hashing a code object reads all of it.


def _names(code: CodeType) -> tuple[str, ...]:
    """Those of the globals and attributes that it uses, or that the functions inside it do."""
    if id(code) not in _known_names:
        inner = [name for one in code.co_consts if type(one) is CodeType for name in _names(one)]
        _known_names[id(code)] = code, tuple(dict.fromkeys((*code.co_names, *inner)))
    return _known_names[id(code)][1]
