"""The script's trace callback, authorizer and progress handler. They hear of its statements, and not of the runtime's.

What the first two are told goes into the statement's note, and replay tells them the same in its place.
"""

from __future__ import annotations

import sys
from _sqlite3 import Cursor as PlainCursor
from contextlib import suppress

from lookahead.core.threads import get_ident

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, Iterable
    from typing import Any

    Heard = list[tuple[int, tuple[Any, ...]]]

TRACE, AUTHORIZER, PROGRESS = range(3)
"""These are stored."""

_BYTES_A_CALL, _ROOM = 16, 4 << 20


def quietly(method: Callable[..., Any], *args: Any) -> Any:
    """For the runtime's own statements, which no listener hears of or can refuse."""
    return method(*args)


def again(method: Callable[..., Any], *args: Any) -> Any:
    """For a statement of the script's that replay has passed. The authorizer still decides what it may do."""
    return method(*args)


def ask(connection: Any, sql: str, values: Any = ()) -> list[Any]:
    """The rows of a query of the runtime's own."""
    return quietly(quietly(PlainCursor(connection).execute, sql, values).fetchall)  # type: ignore[no-any-return]


class Listeners:
    """Of one connection."""

    def __init__(self, is_noted: bool) -> None:
        self.given: dict[int, Any] = {}
        self._heard: dict[int, Heard] = {}  # By thread.
        self._room = _ROOM * is_noted

    def follow(self, kind: int, function: Any) -> Any:
        self.given[kind] = function

        def call(*args: Any) -> Any:
            caller = getattr(sys._getframe().f_back, "f_code", None)
            if caller is quietly.__code__ or (caller is again.__code__ and kind == TRACE):
                return 0
            if self._room > 0 and kind != PROGRESS and caller is not again.__code__:
                self._room -= _BYTES_A_CALL + sum(len(one) for one in args if type(one) is str)
                self._heard.setdefault(get_ident(), []).append((kind, args))
            return function(*args)

        return None if function is None else call

    def take(self) -> Heard:
        """What they have been told on this thread since the last time."""
        return self._heard.pop(get_ident(), [])

    def tell(self, heard: Iterable[tuple[int, tuple[Any, ...]]]) -> None:
        for kind, args in heard:
            with suppress(Exception):  # As SQLite does. What came of it is in the statement's note.
                self.given[kind](*args)
