"""Iterables that run other code as they are gone through. That code is no part of the tool that is given one."""

from __future__ import annotations

import gc
import sys
from itertools import islice
from types import AsyncGeneratorType, FrameType, FunctionType, GeneratorType, MethodType

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Iterable, Iterator, Sequence
    from typing import Any

METHODS = "__iter__", "__next__", "__aiter__", "__anext__"
_DATA = frozenset({str, bytes, int, float, bool, type(None), list, tuple, dict})
_GENERATOR = 0x20 | 0x200
_DEEPEST, _WIDEST = 6, 64
_CALLS_TOOLS = "lookahead.script.calls.wrappers"  # What is beyond its frame is outside the tool.


def is_lazy(value: Any) -> bool:
    kind = type(value)
    is_built_in = kind in (GeneratorType, AsyncGeneratorType, map, filter, zip, enumerate)
    return is_built_in or kind.__module__ == "itertools" or kind.__name__ == "callable_iterator"


def given(args: tuple[Any, ...], kwargs: dict[str, Any]) -> list[Any]:
    """Return the arguments, and the first items of those that are containers, without the plain data."""
    values = [*args, *kwargs.values()]
    for holder in [value for value in values if type(value) in (list, tuple, dict)]:
        values += islice(holder.values() if type(holder) is dict else holder, _WIDEST)
    return [value for value in values if type(type(value)) is not type or type(value) not in _DATA]


def frames_in_tool() -> Iterator[FrameType]:
    """Yield this thread's frames, up to the innermost tool call."""
    frame: FrameType | None = sys._getframe()
    while frame and frame.f_globals.get("__name__") != _CALLS_TOOLS:
        yield frame
        frame = frame.f_back


def is_running(values: Sequence[Any], frames: Iterable[FrameType]) -> bool:
    """Whether one of these frames is of a generator or a function from which one of the values gets its items."""
    sources = [vars(kind).get(name) for value in values for kind in type(value).__mro__[:-1] for name in METHODS]
    is_indirect = has_separate_iterator(values)
    parts = list(filter(is_lazy, values))
    for _ in range(_DEEPEST if parts else 0):
        sources += parts
        parts = gc.get_referents(*filter(_holds_sources, parts))[:_WIDEST]
    codes = [source.__code__ for source in sources if type(source) is FunctionType]
    running = (frame.f_code for frame in frames) if codes else ()
    is_inside = any(code in codes or (is_indirect and code.co_name in METHODS[1::2]) for code in running)
    return is_inside or any(map(_is_making_item, sources))


def has_separate_iterator(values: Sequence[Any]) -> bool:
    """Whether one of these may give any object as its iterator, so that any `__next__` may be making its items."""
    methods = (vars(kind).get(name) for value in values for kind in type(value).__mro__[:-1] for name in METHODS[::2])
    return any(type(method) is FunctionType and not method.__code__.co_flags & _GENERATOR for method in methods)


def _is_making_item(part: Any) -> bool:
    kind = type(part)
    return bool(part.gi_running if kind is GeneratorType else kind is AsyncGeneratorType and part.ag_running)


def _holds_sources(part: Any) -> bool:
    kind = type(part)
    is_holder = kind in (tuple, MethodType) or kind.__name__ in ("tuple_iterator", "partial")
    return is_holder or (is_lazy(part) and kind not in (GeneratorType, AsyncGeneratorType))
