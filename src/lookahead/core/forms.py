"""Checks that a message has the types that its record declares.

A team's script writes its own messages, and a team may have its own runners. One wrong type could stop what all runs
share, such as a quota's turns or a write to the store.
msgspec does not serve here, since it does not look into a record of the right class.
"""

from __future__ import annotations

import typing
from collections.abc import Callable
from functools import cache, partial
from operator import call
from types import UnionType
from typing import Any

_Check = Callable[[Any], bool]


def is_well_formed(message: Any) -> bool:
    kind: type = type(message)
    return _check_for(kind)(message)


@cache
def _check_for(hint: Any) -> _Check:
    origin, arguments = typing.get_origin(hint), typing.get_args(hint)
    inner = [_check_for(argument) for argument in arguments if argument is not ...]
    if hint is Any:
        return lambda value: True
    if origin in (UnionType, typing.Union):
        return lambda value: any(check(value) for check in inner)
    if origin is dict:
        return lambda value: type(value) is dict and all(map(inner[0], value)) and all(map(inner[1], value.values()))
    if origin is tuple and ... in arguments:
        return lambda value: type(value) is tuple and all(map(inner[0], value))
    if origin is tuple:
        return lambda value: type(value) is tuple and len(value) == len(inner) and all(map(call, inner, value))
    if hasattr(hint, "_fields"):
        inner = [*map(_check_for, typing.get_type_hints(hint, localns={"Any": Any}).values())]
        return lambda value: type(value) is hint and all(map(call, inner, value))
    if hint is float:
        return lambda value: isinstance(value, (float, int))
    return partial(type.__instancecheck__, int if hint is bool else hint)
