"""Resumes a library's loop over a callback, such as pandas' `apply`, at the item that the script is on.

The loop's own state is out of reach, so it starts again. The items that are done get unknown values, the one in
progress gets the rest of its live frame, and the later ones are called as usual.
"""

from __future__ import annotations

from collections.abc import Callable
from itertools import count
from types import MethodType
from typing import Any

from lookahead.shadow import memory
from lookahead.shadow.heap import MISSING
from lookahead.shadow.live.callees import Callee
from lookahead.shadow.state import S
from lookahead.shadow.values import NEVER, Args, Unknown


class CurrentItem:
    def __init__(self, callee: Callee) -> None:
        self._callee = callee
        self._number: int | None = None  # Among the callbacks, once a pass has found it.

    def skipper(self) -> Callable[[Any, Args], Any]:
        """Return what gives each callback of one pass its value, or `MISSING` if it is to be called."""
        callee, numbers = self._callee, count()

        def value_of(function: Any, args: Args) -> Any:
            if not callee.is_reached_by(function):
                return MISSING
            number = next(numbers)
            if self._number is None and self._is_current(function, args):
                self._number = number
            if number != self._number:
                return Unknown(NEVER)
            assert callee.finish
            S.skipper = None
            return callee.finish()

        return value_of

    def _is_current(self, function: Any, args: Args) -> bool:
        """Compare a callback's arguments with the live frame's. Those that a method or `partial` adds come first."""
        held = self._callee.arguments[(type(function) is MethodType) + len(getattr(function, "args", ())) :]
        return bool(args) and len(held) >= len(args) and all(map(_is_same_item, args, held))


def _is_same_item(given: Any, held: Any) -> bool:
    """A row or a group goes by its label, since the callback may have changed it."""
    if given is held or type(given) is not type(held):
        return given is held
    if hasattr(type(given), "iloc") and (label := vars(given).get("_name", vars(given).get("name"))) is not None:
        given, held = label, getattr(held, "name", None)
    return (data := memory.dumps(given)) is not None and data == memory.dumps(held)
