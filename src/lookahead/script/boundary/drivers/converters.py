"""Finds the script's own code that a driver may run inside a statement, so that `calls.handed_code` can watch it.

Such code is either registered with the driver, or lies among a statement's arguments.
"""

from __future__ import annotations

import sys
from inspect import unwrap
from types import CodeType, FunctionType
from typing import Any

from lookahead.process.origin import is_users
from lookahead.script.calls.handed_code import is_scripts

_SAMPLES = 4  # Of each class. Further objects run the same code.
_HOOKS = "dumps", "getquoted", "prepare", "read", "readline"  # Besides special methods, drivers call these.


class Found:
    """Collects that code from the objects in a statement's arguments."""

    def __init__(self, registered: list[Any]) -> None:
        self.code = list(registered)
        self._has_registered = bool(registered)  # A converter may call any method of the objects that it is given.
        self._left: dict[type, int] = {}

    def meet(self, thing: Any) -> None:
        kind = type(thing)
        if (left := self._left.get(kind)) is None:
            left = _SAMPLES * (callable(thing) or self._is_scripts_class(kind) or hasattr(thing, "getquoted"))
        if left and not isinstance(thing, type):
            if self._is_scripts_class(kind) or (callable(thing) and is_scripts(thing)):
                self.code.append(thing)
                left -= 1
            elif hasattr(thing, "getquoted"):  # One of psycopg2's adapters, whose attributes are not met otherwise.
                self.code += filter(is_scripts, getattr(thing, "__dict__", {}).values())
                left -= 1
        self._left[kind] = left

    def _is_scripts_class(self, kind: type) -> bool:
        """Return whether it has a method of the script's that the driver may call."""
        members = (item for base in kind.__mro__[:-1] for item in vars(base).items())
        return any(
            isinstance(member, FunctionType)
            and (self._has_registered or name in _HOOKS or (name.startswith("__") and not name.endswith("init__")))
            and is_users(member.__code__.co_filename)
            and member.__code__.co_filename != "<string>"  # A library has generated it, as for a dataclass.
            for name, member in members
        )


def overrides_within(holder: Any, method: Any) -> list[str]:
    """Return the names of the script's own methods of this object that the library's `method` may come to call."""
    places = [vars(holder), *map(vars, type(holder).__mro__)]
    reached, seen, found = [method], set[str](), []
    for function in reached:
        for name in _names_in(function.__code__) - seen:
            seen.add(name)
            members = (getattr(place[name], "__func__", place[name]) for place in places if name in place)
            for member in (one for one in members if isinstance(one, FunctionType)):
                if not is_users(member.__code__.co_filename):
                    reached.append(unwrap(member))
                elif name != method.__name__:  # That one has called it.
                    found.append(name)
    return sorted(found)


def _names_in(code: CodeType) -> set[str]:
    return set(code.co_names).union(*(_names_in(inner) for inner in code.co_consts if isinstance(inner, CodeType)))


class Registry:
    """The converters that the script has registered with one library."""

    def __init__(self) -> None:
        self.code: list[Any] = []
        self.changes = 0  # How often the script itself has changed how a statement's arguments are converted.

    def watch(self, *converters: Any) -> None:
        for converter in filter(is_scripts, converters):
            if not any(one is converter for one in self.code):
                self.code.append(converter)

    def add(self, arguments: tuple[Any, ...], converts_arguments: bool) -> None:
        """Note a registration. The last callable among its arguments is the converter, and any other is a type."""
        converter = next(filter(callable, reversed(arguments)), None)
        is_own = is_scripts(converter)
        self.watch(converter)
        caller = sys._getframe(1)
        while caller.f_back and str(caller.f_globals.get("__name__")).startswith("lookahead.script."):
            caller = caller.f_back
        self.changes += converts_arguments and (is_own or is_users(caller.f_code.co_filename))
