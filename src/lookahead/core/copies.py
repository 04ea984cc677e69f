"""Making a value from another process as good as one that was worked out here.

A part of it that was picked from the inputs goes by its place among them, so `is` gives the same answer. And a fork has
a far higher recursion limit than the script, so work runs under a low one, and is taken only where that has room.
"""

from __future__ import annotations

import sys

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

identity = object.__hash__  # Like `id`, which calls every audit hook.
_DEEPEST, _USUAL_LIMIT = 800, 1000


def places_in(met: list[Any]) -> dict[int, int]:
    """By identity, the first place of each input that a copy could be told from."""
    return {identity(value): place for place, value in reversed([*enumerate(met)]) if not _is_unique(value)}


def aliases_in(met: list[Any]) -> list[int]:
    """Which of the inputs are one object."""
    places = places_in(met)
    return [places.get(identity(value), -1) for value in met]


def _is_unique(value: Any) -> bool:
    return value is None or type(value) is bool or (type(value) is int and -5 <= value <= 256)


class Shallow:
    """In a fork: work that goes deep fails here, and is left to the script."""

    def __enter__(self) -> None:
        frame: Any = sys._getframe()
        depth, self._limit = 0, sys.getrecursionlimit()
        while frame:
            frame, depth = frame.f_back, depth + 1
        sys.setrecursionlimit(depth + _DEEPEST)

    def __exit__(self, *_: object) -> None:
        sys.setrecursionlimit(self._limit)


def has_room(catches: bool) -> bool:
    """On the real thread: whether work would get as deep here. If it `catches` errors, it must not get much deeper."""
    limit = sys.getrecursionlimit()
    try:
        sys._getframe(max(0, limit - _DEEPEST))
    except ValueError:
        return not catches or limit <= _USUAL_LIMIT
    return False
