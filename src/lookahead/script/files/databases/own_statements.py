"""Runs the runtime's own statements so that the script's trace callback, authorizer and progress handler miss them."""

from __future__ import annotations

import sys
from _sqlite3 import Connection as PlainConnection
from _sqlite3 import Cursor as PlainCursor
from _sqlite3 import ProgrammingError

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any


def quietly(method: Callable[..., Any], *args: Any) -> Any:
    """Call a method for one of the runtime's own statements, which no listener hears of or can refuse."""
    return method(*args)


def ask(connection: Any, sql: str, values: Any = ()) -> list[Any]:
    """Return the rows of a query of the runtime's own."""
    return quietly(quietly(PlainCursor(connection).execute, sql, values).fetchall)  # type: ignore[no-any-return]


def as_text(cell: Any) -> str:
    """Undo what the script's `text_factory` has made of a cell."""
    return cell.decode(errors="replace") if isinstance(cell, bytes | bytearray) else str(cell)


def quoted(name: str) -> str:
    return '"' + name.replace('"', '""') + '"'


def is_open(connection: Any) -> bool:
    """Whether the real connection is in a transaction."""
    try:
        return bool(PlainConnection.in_transaction.__get__(connection))
    except ProgrammingError:
        return False


def is_always_open(connection: Any) -> bool:
    """Whether it has `autocommit=False`, under which Python begins a transaction as soon as one ends."""
    return is_open(connection) and getattr(connection, "autocommit", None) is False


def deaf_to_ours(listener: Any) -> Any:
    """Wrap a listener so that it is not called for a statement that runs `quietly`."""

    def call(*args: Any) -> Any:
        is_ours = getattr(sys._getframe().f_back, "f_code", None) is quietly.__code__
        return 0 if is_ours else listener(*args)

    return None if listener is None else call
