"""Which of its own globals a library's function may change, found by following the names in its code."""

from __future__ import annotations

import sys
from functools import cache
from types import FunctionType, ModuleType

from lookahead.script.data import roles, settings
from lookahead.script.data.bytecode import is_procedure, names_in, stored_by
from lookahead.script.data.paths import ATOMS, is_a, module_name, peek
from lookahead.script.data.roles import role_of

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Iterator
    from typing import Any

_MOST_FUNCTIONS = 40
_SETTERS = "add_", "config", "disable", "enable", "install", "register", "reload", "reset_", "set_", "unregister"
_OUTSIDE = frozenset("asyncio concurrent logging lookahead multiprocessing os posix select signal threading".split())


def is_setter(name: str) -> bool:
    return name.startswith(_SETTERS) or (name[:3] == "set" and name[3:4].isupper())


@cache
def state_of(function: Any, name: str) -> list[tuple[str, str]] | None:
    """Each with the name of its module. None is for a setter that keeps what it is given out of sight."""
    module = str(getattr(function, "__module__", ""))
    package, sets = module.partition(".")[0], is_setter(name)
    if package in _OUTSIDE or settings.covers(package, name) or not (sets or roles.may_hold_data(module)):
        return []
    is_for_effect = sets or (type(function) is FunctionType and is_procedure(_innermost(function).__code__))
    found = [
        (names["__name__"], used)
        for names, used, is_stored in _globals_of(function, package)
        if is_for_effect or _is_kept_count(used, names[used], is_stored)
    ]
    return None if name == "reload" or (sets and not found) else list(dict.fromkeys(found))


def _is_kept_count(name: str, value: Any, is_stored: bool) -> bool:
    """Of what another function changes, the rest is most likely a cache."""
    if type(value) in (list, dict, set):
        return not name.startswith("_") and len(value) < 200
    return (is_stored and type(value) in (int, float)) or role_of(type(value)).name == "itertools.count"


def _innermost(function: Any) -> Any:
    inner = peek(function, "__wrapped__")
    return _innermost(inner) if type(inner) is FunctionType else function


def _globals_of(function: Any, package: str) -> Iterator[tuple[dict[str, Any], str, bool]]:
    """The data that it, and the functions of its package that it names, use. Each says whether they set it."""
    functions = [_innermost(function)]
    for one in functions:  # It grows meanwhile.
        if type(one) is not FunctionType or str(one.__module__).partition(".")[0] != package:
            continue
        used = names_in(one.__code__)
        spaces = [one.__globals__]
        for names in spaces:  # So does this.
            for name in filter(names.__contains__, used):
                value, is_stored = names[name], name in stored_by(one.__code__)
                if is_a(value, ModuleType):
                    inner = peek(value, "__dict__")
                    is_new = module_name(value).partition(".")[0] == package and all(inner is not it for it in spaces)
                    spaces += [inner] * is_new
                elif is_stored or _is_data(value):
                    if (
                        not name.startswith("__")
                        and peek(sys.modules.get(names.get("__name__", "")), "__dict__") is names
                    ):
                        yield names, name, is_stored
                elif type(value) is FunctionType and value not in functions and len(functions) < _MOST_FUNCTIONS:
                    functions.append(_innermost(value))


def _is_data(value: Any) -> bool:
    role = role_of(type(value))
    if type(value) in ATOMS or role.code or role.container in (tuple, frozenset) or role.name.startswith("functools"):
        return False
    return not role.opaque or role.name == "_contextvars.ContextVar"
