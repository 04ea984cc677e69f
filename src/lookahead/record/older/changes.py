"""The paths to the script's objects in format 1, and the changes that it made to them. None runs the script's code."""

from __future__ import annotations

import os
import sys
from collections import deque
from importlib import import_module
from itertools import islice

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Sequence
    from typing import Any

_FIELD, _KEY, _ITEM, _VALUE, _, _BASE, _CELL, _, _MODULE = range(9)
_VACATED = 2**64 - 1  # The hash in a set's slot whose member has been removed.


def follow(thing: Any, path: Sequence[tuple[int, Any]]) -> Any:
    for how, operand in path:
        base = _built_in(type(thing))
        if how == _KEY or (how == _FIELD and type(thing) is dict):
            thing = dict.__getitem__(thing, operand)
        elif how == _FIELD:
            thing = vars(thing)[operand] if isinstance(thing, type) else object.__getattribute__(thing, operand)
        elif how in (_ITEM, _VALUE) and base in (list, tuple):
            thing = base.__getitem__(thing, operand)
        elif how in (_ITEM, _VALUE):
            thing = next(islice(base.__iter__(thing) if how == _ITEM else base.values(thing), operand, None))
        elif how == _BASE:
            thing = (thing if isinstance(thing, type) else type(thing)).__mro__[operand]
        elif how == _CELL:
            thing = thing.__closure__[operand]
        elif how == _MODULE:
            thing = import_module(operand)
        else:
            raise LookupError("only the release that started the run can find the data that it changed")
    return thing


def check_order(members: Any, layout: Any) -> None:
    hashes = [code for code in layout[3] if code != _VACATED] if layout else None
    if hashes is not None and hashes != [hash(member) % 2**64 for member in members]:
        raise LookupError("only the release that started the run can restore the order of its set")


def _built_in(kind: type) -> Any:
    return next(base for base in kind.__mro__ if base.__flags__ & 1 << 8)  # Such classes are immutable.


def _set_name(owner: Any, name: str, items: list[Any]) -> None:
    base: Any = type if isinstance(owner, type) else object
    if type(owner) is dict:
        if items:
            owner.update({name: items[0]})
        else:
            owner.pop(name, None)
    elif items:
        base.__setattr__(owner, name, items[0])
    elif hasattr(owner, name):
        base.__delattr__(owner, name)


def _assign(thing: Any, places: list[int], items: list[Any]) -> None:
    for place, item in zip(places, items, strict=True):
        _built_in(type(thing)).__setitem__(thing, place, item)


def _splice(thing: Any, kept: tuple[int, int], items: list[Any]) -> None:
    """Keep so many items at the start and at the end, and put `items` between them."""
    base = list if isinstance(thing, list) else deque
    whole = list(base.__iter__(thing))
    whole[kept[0] : len(whole) - kept[1]] = items
    base.clear(thing)
    base.extend(thing, whole)


def _update(thing: Any, gone: int, items: list[Any]) -> None:
    base = _built_in(type(thing))
    for key in items[:gone]:
        base.pop(thing, key, None)
    for key, value in zip(items[gone::2], items[gone + 1 :: 2], strict=True):
        base.__setitem__(thing, key, value)


def _move_to_end(thing: Any, _: int, keys: list[Any]) -> None:
    base = _built_in(type(thing))
    for key in keys:
        if base.__contains__(thing, key):
            base.__setitem__(thing, key, base.pop(thing, key))


def _exchange(thing: Any, details: tuple[int, Any], items: list[Any]) -> None:
    gone, layout = details
    set.difference_update(thing, items[:gone])
    set.update(thing, items[gone:])
    check_order(thing, layout)


def _repeat_steps(thing: Any, steps: list[tuple[Any, ...]]) -> None:
    for function, *arguments in steps:
        function(thing, *arguments)


def _set_environment(_: None, change: tuple[list[str], list[tuple[str, str]]]) -> None:
    for name in change[0]:
        os.environ.pop(name, None)
    os.environ.update(change[1])


def _enter_folder(_: None, path: str) -> None:
    os.makedirs(path, exist_ok=True)
    os.chdir(path)


BY_OLD_NAME = {
    "fill": _set_name,
    "assign": _assign,
    "splice": _splice,
    "update": _update,
    "arrange": _move_to_end,
    "exchange": _exchange,
    "repeat_steps": _repeat_steps,
    "module_named": import_module,
    "_environment_apply": _set_environment,
    "_folder_apply": _enter_folder,
    "_random_apply": lambda _, state: import_module("random")._inst.setstate(state),
    "_generator_apply": lambda generator, state: sys.modules["random"].Random.setstate(generator, state),
    "_numpy_random_apply": lambda _, state: import_module("numpy.random").set_state(tuple(state)),
}
