"""A request or a command is taken to succeed, where that decides whether the script goes on or tries again.

A pass never makes a side effect, so it cannot learn how those end. With even odds at each check, few worlds would get
past a loop's first items. So an unknown status carries a *hope*: the value that it has on success. Whatever is worked
out from it and from known numbers carries one too, and a test of such a value starts with the odds that its hope gives.
The value stays unknown, so no request is ever built from a hope.
"""

from __future__ import annotations

import contextlib
from collections.abc import Callable
from itertools import islice
from types import FunctionType, MethodType
from typing import Any

from lookahead.core.identity import is_lookup_key
from lookahead.shadow.state import S
from lookahead.shadow.values import Unknown

_HTTP_OK = 200
_OTHER_SUCCESSES = 201, 202, 204
BY_ATTRIBUTE = {"returncode": 0, "exit_code": 0, "ok": True, "is_success": True, "is_error": False}
BY_ATTRIBUTE |= {"status_code": _HTTP_OK, "status": _HTTP_OK}
_SENDING = frozenset({"post", "put", "patch", "delete"})
_COLLECTIONS = tuple, list, set, frozenset, range
_MOST_CODES = 1000


def part(value: Unknown, how: Any) -> Any:
    """Return `value.part(how)`, with a hope for a status, a reply's `"ok"`, or what a process's `wait` gives."""
    found = value.part(how)
    if type(found) is Unknown and found.valid is None:
        found.hope = True if how == ("ok",) else BY_ATTRIBUTE.get(how)
        if how == "wait":
            found.part(()).hope = 0
        elif how == "get":
            part(found, ("ok",))
    return found


def response(function: Any, value: Any) -> Any:
    """Return `value`, which a library's function has given. That of one which sends something is true on success."""
    if type(value) is Unknown and type(function) in (FunctionType, MethodType):
        value.hope = getattr(function, "__name__", "") in _SENDING or None
    return value


def exit_code(value: Any) -> Any:
    """Return `value`, which a function has given that returns a command's exit code."""
    if type(value) is Unknown:
        value.hope = 0
    return value


def carried(operation: Callable[[Any, Any], Any], left: Any, right: Any, value: Any) -> Any:
    """Return `value`, which is `operation(left, right)`, with the hope that follows from those of its operands."""
    if type(value) is not Unknown or value.valid is not None or not (_has_hope(left) or _has_hope(right)):
        return value
    numbers: list[Any] = []
    for known in (one for one in (left, right) if not _has_hope(one)):
        numbers += known if type(known) in _COLLECTIONS and len(known) < _MOST_CODES else [known]
    if all(issubclass(type(number), int) for number in numbers):
        # A script that names only 201 knows what its server sends.
        status = next((code for code in (_HTTP_OK, *_OTHER_SUCCESSES) if code in numbers), _HTTP_OK)
        hopes = [one if not _has_hope(one) else status if one.hope == _HTTP_OK else one.hope for one in (left, right)]
        with contextlib.suppress(ArithmeticError, TypeError, ValueError):
            value.hope = hope if type(hope := operation(*hopes)) in (int, bool) else None
    return value


def assumed(value: Any) -> Any:
    """Return `value`, which a way out or a retry is about to test, with the odds that its hope gives."""
    if _has_hope(value) and not (S.body or _is_of_lookup(value)):  # A tool's own retries are not guessed at.
        value.odds = float(bool(value.hope))
        S.wakes.add(value.deps)
    return value


def _is_of_lookup(value: Unknown) -> bool:
    """Tell whether it waits on a lookup. Such a status is data, as after a last page, and passes do learn it."""
    newest = next(islice(S.names, max(0, value.deps.bit_length() - 1), None), "")
    return is_lookup_key(newest) or newest.endswith(".early")


def _has_hope(value: Any) -> bool:
    return type(value) is Unknown and value.hope is not None
