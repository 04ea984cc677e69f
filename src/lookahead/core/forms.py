"""Checks that a message has the types that its record declares.

A team's script writes its own messages, and a team may have its own runners. One wrong type could stop what all runs
share, such as a quota's turns or a write to the store.
msgspec does not serve here, since it does not look into a record of the right class.
"""

from __future__ import annotations

import typing
from collections.abc import Callable, Sequence
from functools import cache
from itertools import repeat
from types import UnionType
from typing import Any

_Check = Callable[[Any], bool]
_STAND_INS = {Any: (object,), float: (float, int), bool: (int,)}


def is_well_formed(message: Any) -> bool:
    kind: type = type(message)
    return _check_for(kind)(message)


def _classes_of(hint: Any) -> tuple[type, ...]:
    """Return the classes that a value may have, or none if it has to be looked into."""
    if typing.get_origin(hint) in (UnionType, typing.Union):
        each = [*map(_classes_of, typing.get_args(hint))]
        return sum(each, ()) if all(each) else ()
    return () if typing.get_origin(hint) or hasattr(hint, "_fields") else _STAND_INS.get(hint, (hint,))


@cache
def _check_for(hint: Any) -> _Check:
    origin, arguments = typing.get_origin(hint), typing.get_args(hint)
    if classes := _classes_of(hint):
        return lambda value: isinstance(value, classes)
    if origin in (UnionType, typing.Union):
        first, rest = _check_for(arguments[0]), _check_for(typing.Union[arguments[1:]])  # noqa: UP007
        return lambda value: first(value) or rest(value)
    if origin is dict:
        keys, values = map(_check_for, arguments)
        return lambda value: type(value) is dict and all(map(keys, value)) and all(map(values, value.values()))
    if origin is tuple and ... in arguments:
        if classes := _classes_of(arguments[0]):
            return lambda value: type(value) is tuple and all(map(isinstance, value, repeat(classes)))
        item = _check_for(arguments[0])
        return lambda value: type(value) is tuple and all(map(item, value))
    if origin is tuple:
        return _check_for_fields(tuple, arguments)
    return _check_for_fields(hint, [*typing.get_type_hints(hint, localns={"Any": Any}).values()])


def _check_for_fields(kind: Any, hints: Sequence[Any]) -> _Check:
    """A gateway checks every message, so plain fields cost no call of a Python function."""
    classes = [_classes_of(hint) or object for hint in hints]
    deep = [(place, _check_for(hint)) for place, hint in enumerate(hints) if not _classes_of(hint)]

    def check(value: Any) -> bool:
        if type(value) is not kind or len(value) != len(classes) or not all(map(isinstance, value, classes)):
            return False
        for place, check_field in deep:  # noqa: SIM110
            if not check_field(value[place]):
                return False
        return True

    return check
