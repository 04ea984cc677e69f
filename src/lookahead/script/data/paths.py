"""The way from a tool and its arguments to an object, by which another attempt finds its own copy of that object.

A path is a tuple of labels, and a label is a kind of step and its operand.
"""

from __future__ import annotations

import gc
import sys
from itertools import islice
from types import GeneratorType

from lookahead.script.origin import is_users

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Iterable
    from typing import Any

Label = tuple[int, object]
Path = tuple[Label, ...]

FIELD, KEY, ITEM, VALUE, MEMBER, BASE, CELL, REFERENT, MODULE, RESULT, ROW, CACHED = range(12)

ATOMS = frozenset({type(None), bool, int, float, complex, str, bytes, range, object})
GONE = object()  # An atom, which stands for an empty slot.


def is_a(thing: Any, kinds: Any) -> bool:
    """`isinstance` would ask for its `__class__`, which wakes a lazy proxy."""
    return issubclass(type(thing), kinds)


def defines(kind: type, name: str) -> bool:
    """`hasattr` would run a metaclass's `__getattr__`."""
    return any(name in base.__dict__ for base in kind.__mro__)


def module_name(module: Any) -> str:
    """It leaves a lazy module unloaded."""
    return str(peek(module, "__dict__").get("__name__"))


def module_named(name: str) -> Any:
    if name not in sys.modules:
        __import__(name)
    return sys.modules[name]


def words(thing: Any) -> list[int]:
    """The fields of its C structure."""
    from lookahead.core import cpython

    head = object.__basicsize__
    return list(cpython.words((type(thing).__basicsize__ - head) // 8).from_address(id(thing) + head))


def is_users_module(name: object) -> bool:
    names = peek(sys.modules.get(name), "__dict__") if type(name) is str else None
    filename = names.get("__file__") if type(names) is dict else None
    return name == "__main__" or (isinstance(filename, str) and is_users(filename))


def peek(owner: Any, name: str) -> Any:
    """A name's value in a namespace, a class or an object. It runs none of the user's code."""
    if type(owner) is dict:
        return owner.get(name, GONE)
    if issubclass(type(owner), type):
        return owner.__dict__.get(name, GONE)
    try:
        return object.__getattribute__(owner, name)
    except (AttributeError, ValueError):
        return GONE


def poke(owner: Any, name: str, value: Any) -> None:
    base: Any = type if is_a(owner, type) else object
    if value is not GONE:
        owner.update({name: value}) if type(owner) is dict else base.__setattr__(owner, name, value)
    elif peek(owner, name) is not GONE:
        owner.pop(name) if type(owner) is dict else base.__delattr__(owner, name)


def built_in(kind: type) -> Any:
    """The nearest base that is written in C, whose methods run none of the user's code."""
    return next(base for base in kind.__mro__ if base.__flags__ & 1 << 8)  # Such types are immutable.


def is_array(thing: Any) -> bool:
    return type(thing).__name__ in ("ndarray", "memmap") and type(thing).__module__ == "numpy"


def is_dispatcher(function: Any) -> bool:
    """Whether `functools.singledispatch` has made it of a function of the script's."""
    return peek(function, "registry") is not GONE and is_users_module(peek(function, "__module__"))


def features(fields: Iterable[Any]) -> list[Any]:
    """What tells apart the members of a set, whose order depends on their addresses."""
    return [field for field in fields if type(field) in ATOMS and type(field) is not object]


def fields_of(thing: Any) -> list[Any]:
    fields = peek(thing, "__dict__")
    return list(fields.values()) if type(fields) is dict else gc.get_referents(thing)


def sources_of(iterator: Any) -> list[Any]:
    """The iterators that it draws from."""
    held = [one for part in gc.get_referents(iterator) for one in (part if type(part) is tuple else [part])]
    return [one for one in held if defines(type(one), "__next__") and one is not iterator]


def held_by(thing: Any) -> list[Any]:
    """What an object that is written in C refers to, in an order that every attempt shares."""
    if type(thing) is not GeneratorType:
        return [one for one in gc.get_referents(thing) if not is_a(one, type)]
    return [*thing.gi_frame.f_locals.values(), *sources_of(thing)] if thing.gi_frame and not thing.gi_running else []


def cache_entries(cached: Any) -> list[tuple[Any, Any]]:
    """The keys and values of a `functools` cache, from the least recently used."""
    held, info = gc.get_referents(cached), cached.cache_info()
    if info.maxsize is None:
        return list(held[1].items())
    return list(zip(held[1 : 3 * info.currsize : 3], held[2 : 3 * info.currsize : 3], strict=True))


def step(thing: Any, label: tuple[int, Any]) -> Any:
    how, operand = label
    if how == FIELD:
        return peek(thing, operand)
    if how == KEY:
        return dict.get(thing, operand, GONE)
    if how in (ITEM, VALUE):
        base = built_in(type(thing))
        if base in (list, tuple):
            return base.__getitem__(thing, operand)
        return next(islice(base.__iter__(thing) if how == ITEM else base.values(thing), operand, None))
    if how == MEMBER:
        (member,) = (member for member in thing if features(fields_of(member)) == operand)
        return member
    if how == ROW:
        return thing[operand : operand + 1 or None]
    if how == BASE:
        return (thing if is_a(thing, type) else type(thing)).__mro__[operand]
    if how == CELL:
        return thing.__closure__[operand]
    if how == REFERENT:
        return held_by(thing)[operand]
    if how == MODULE:
        return module_named(operand)
    if how == CACHED:
        return cache_entries(thing)[operand // 2][operand % 2]
    found = getattr(thing, operand)
    return found() if callable(found) else found


def follow(thing: Any, path: Path) -> Any:
    for label in path:
        thing = step(thing, label)
    return thing
