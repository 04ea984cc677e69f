"""What a tool's body can get at, found by following the names in its code from its arguments and globals."""

from __future__ import annotations

import sys
from functools import cache
from types import CellType, CodeType, FunctionType, ModuleType

from lookahead.script import state
from lookahead.script.data import roles
from lookahead.script.data.paths import (
    BASE,
    CELL,
    FIELD,
    ITEM,
    MODULE,
    is_users_module,
    module_name,
    peek,
    step,
)
from lookahead.script.data.roles import role_of
from lookahead.script.data.walk import ANY_GLOBAL, Walk
from lookahead.script.origin import is_users

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Container
    from typing import Any

_THREADS = frozenset({"threading", "concurrent", "concurrent.futures"})
_PARTS = ("__self__", "__func__", "fget", "fset", "fdel", "func", "args", "keywords")


@cache
def names_in(code: CodeType) -> tuple[str, ...]:
    inner = (name for constant in code.co_consts if type(constant) is CodeType for name in names_in(constant))
    has_tuples = any(type(constant) is tuple for constant in code.co_consts)
    return tuple(dict.fromkeys((*code.co_names, *inner, *["getattr"] * (has_tuples and _matches_class(code)))))


def _matches_class(code: CodeType) -> bool:
    """A class pattern reads attributes that are not among the code's names."""
    from opcode import opmap

    return opmap["MATCH_CLASS"] in code.co_code[::2]


class Reach(Walk):
    def __init__(self, roots: tuple[Any, ...], allowance: float, ignored: Container[int] = ()) -> None:
        """`roots` holds the function and its arguments. This follows only what the script's own code names."""
        super().__init__(roots, allowance, ignored)
        self.http = False  # It has an HTTP client to hand.
        self.libraries: set[str] = set()
        self._home = getattr(roots[0], "__globals__", None)
        for place, thing in enumerate(roots):
            self.link(thing, roots, (ITEM, place))
        self._walk()

    @property
    def threads(self) -> bool:
        """Whether it can hand work to other threads."""
        return not (self.libraries.isdisjoint(_THREADS) and self._names.isdisjoint(_THREADS))

    def summary(self) -> Reach:
        """What it has learnt of the tool, with none of its data."""
        empty = Reach((None,), 0)
        empty.http, empty.connections, empty.libraries = self.http, self.connections, self.libraries
        empty._names = self._names
        return empty

    def unimported(self) -> set[str]:
        """Names that may be of modules which the body is yet to import."""
        return {name for name in self._names if name not in sys.modules}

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
            self._attributes(function)
            return
        names = names_in(code)
        self._note_names(names)
        self.link(namespace, function, (FIELD, "__globals__"), visit=False)
        self.seen[id(namespace)] = self._code_seen[id(namespace)] = namespace
        for name in names:
            self.slot(namespace, name)
        if not ANY_GLOBAL.isdisjoint(names):
            self._contents(dict, [namespace], True)
        for place, cell in enumerate(function.__closure__ or ()):
            self.link(cell, function, (CELL, place))
        for name in "__defaults__", "__kwdefaults__":
            self.link(getattr(function, name), function, (FIELD, name))
        self._attributes(function)

    def _attributes(self, function: Any) -> None:
        """A mark's wrapper has the attributes that the script sets on its tool."""
        if function.__globals__ is self._home or function.__dict__:
            self.link(function.__dict__, function, (FIELD, "__dict__"), visit=False)
            self._contents(dict, [function.__dict__], False)

    def _note_names(self, names: tuple[str, ...]) -> None:
        if "random" in names or "uuid" in names:  # It may be imported in the body.
            self._draws()
        if "environ" in names:
            self.special["environ"] = state.ENVIRONMENT, None
        if "chdir" in names:
            self.special["cwd"] = state.WORKING_FOLDER, None
        if self._named:
            self.http |= not roles.HTTP.isdisjoint(names)
            self.connections |= not roles.DRIVERS.isdisjoint(names)
        for name in sys.modules.keys() & names:  # The body may import it.
            if is_users_module(name):
                self.link(sys.modules[name], self.roots, (MODULE, name))
        self._names.update(names)

    def _module(self, module: ModuleType) -> None:
        name, names = module_name(module), peek(module, "__dict__")
        if name in sys.builtin_module_names:
            return
        self.link(names, module, (FIELD, "__dict__"), visit=False)
        if is_users_module(name):
            self.seen[id(names)] = self._code_seen[id(names)] = names
            self._owners.append((names, False))
        else:
            self._library(name)
            if roles.may_hold_data(name):
                self._packages.append(names)

    def _library(self, module: object) -> None:
        """Any library may draw random numbers, and the script's own draws go on from there."""
        if isinstance(module, str):
            self._draws()
            package = module.partition(".")[0]
            if self._named:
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
