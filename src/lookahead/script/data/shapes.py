"""Pickling that the script cannot notice: it runs none of the script's own hooks, and cannot overflow the C stack."""

from __future__ import annotations

import gc
import sys
from _thread import LockType, RLock, allocate_lock
from collections import OrderedDict, defaultdict, deque
from functools import cache
from itertools import compress
from operator import not_
from types import FunctionType, MemberDescriptorType

from lookahead.script.data.paths import ATOMS, GONE, built_in, is_users_module, peek, poke
from lookahead.script.data.quiet import Quiet
from lookahead.script.origin import is_users

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Container
    from typing import Any

_HOOKS = (
    *("__reduce__", "__reduce_ex__", "__getstate__", "__getnewargs__", "__getnewargs_ex__"),
    *("__class__", "__getattr__", "__getattribute__"),
)
_CONTENT_HOOKS = ("__iter__", "__getitem__", "items", "keys")
_BASES = object, list, set, deque, dict, OrderedDict, defaultdict
_CONTAINERS = frozenset({list, dict, tuple})
_PLAIN = ATOMS | _CONTAINERS
_LEVELS = 8
_SAFE_DEPTH = 5000


@cache
def has_hooks(kind: type) -> bool:
    """Whether pickle would call code of the script's for it, although its parts can be read without."""
    if (base := built_in(kind)) not in _BASES or peek(kind, "_member_map_") is not GONE:
        return False
    names = _HOOKS if base is object else _HOOKS + _CONTENT_HOOKS
    hooks = [peek(one, name) for one in kind.__mro__ if is_users_module(one.__module__) for name in names]
    functions = [hook for hook in hooks if type(hook) is FunctionType and is_users(hook.__code__.co_filename)]
    if not (functions or property in map(type, hooks)):
        return False
    from lookahead.script.data.roles import role_of

    return not role_of(kind).native


def parts_of(thing: Any, known: Container[int]) -> tuple[Any, ...]:
    """As from `__reduce__`. A free lock of its own, which is the usual reason for a hook, is made anew."""
    kind, base = type(thing), built_in(type(thing))
    members = [
        name for one in kind.__mro__ for name, member in vars(one).items() if type(member) is MemberDescriptorType
    ]
    slots = [(name, value) for name in members if base is not deque and (value := peek(thing, name)) is not GONE]
    fields = peek(thing, "__dict__")
    named = [
        [(name, _NewLock(value) if _is_free_lock(value) and id(value) not in known else value) for name, value in pairs]
        for pairs in (slots, list(fields.items()) if type(fields) is dict else [])
    ]
    items = [] if base is object else list(base.items(thing) if issubclass(base, dict) else base.__iter__(thing))
    limit = deque.maxlen.__get__(thing) if base is deque else None
    return _empty, (kind,), (*named, items, limit), None, None, _fill


def _is_free_lock(value: Any) -> bool:
    return type(value) in (LockType, RLock) and repr(value).startswith("<unlocked")


class _NewLock:
    def __init__(self, lock: Any) -> None:
        self._make = allocate_lock if type(lock) is LockType else RLock

    def __reduce__(self) -> tuple[Any, ...]:
        return self._make, ()


def _empty(kind: type) -> Any:
    return built_in(kind).__new__(kind)


def _fill(thing: Any, parts: tuple[Any, ...]) -> None:
    slots, fields, items, limit = parts
    base = built_in(type(thing))
    if issubclass(base, dict):
        for key, value in items:
            base.__setitem__(thing, key, value)
    elif base is not object:
        base.__init__(thing, items, *[limit] * (base is deque))
    for name, value in slots:
        poke(thing, name, value)
    if fields:
        peek(thing, "__dict__").update(fields)


def is_plain(value: Any, known: Container[int]) -> bool:
    """Whether it is a shallow tree of built-in values, none of them `known`. Such data needs no step in Python."""
    level, seen = [value], set[int]()
    for _ in range(_LEVELS):
        if not _PLAIN.issuperset(kinds := list(map(type, level))):
            return False
        if not (level := list(compress(level, map(_CONTAINERS.__contains__, kinds)))):
            return True
        fresh = dict(zip(map(id, level), level, strict=True))
        if any(map(known.__contains__, fresh)):
            return False
        level = list(compress(fresh.values(), map(not_, map(seen.__contains__, fresh))))
        seen.update(fresh)
        level = gc.get_referents(*level)
    return False


def dump(pickler: Any, value: Any) -> None:
    with Quiet():
        _dump_shallowly(pickler, value)


def _dump_shallowly(pickler: Any, value: Any) -> None:
    """CPython 3.11 lets C code recurse up to the script's limit, so this thread's allowance is cut for the while."""
    if sys.version_info >= (3, 12) or sys.getrecursionlimit() <= _SAFE_DEPTH:
        pickler.dump(value)
        return
    from lookahead.core import cpython

    counts = cpython.recursion_counts()
    excess = max(counts[0] - _SAFE_DEPTH, 0)
    counts[0] -= excess
    try:
        pickler.dump(value)
    finally:
        counts[0] += excess
