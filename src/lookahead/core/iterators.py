"""Iterators that run other code as they are gone through. That code is no part of the tool that is given one."""

from __future__ import annotations

import gc
import sys
from types import AsyncGeneratorType, FrameType, FunctionType, GeneratorType, MethodType

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

_DEEPEST, _WIDEST = 6, 64
_CALLS_TOOLS = "lookahead.script.calls.wrappers"  # What is beyond its frame is outside the tool.


def is_lazy(value: Any) -> bool:
    kind = type(value)
    return kind in (GeneratorType, AsyncGeneratorType, map, filter, zip, enumerate) or kind.__module__ == "itertools"


def is_running(value: Any) -> bool:
    """Whether this thread is in a generator or a function from which this iterator gets its items."""
    parts = [value] if is_lazy(value) else []
    for _ in range(_DEEPEST if parts else 0):
        if any(map(_is_in_progress, parts)):
            return True
        parts = gc.get_referents(*filter(_holds_sources, parts))[:_WIDEST]
    return False


def _holds_sources(part: Any) -> bool:
    kind = type(part)
    is_holder = kind in (tuple, MethodType) or kind.__name__ in ("tuple_iterator", "partial")
    return is_holder or (is_lazy(part) and kind not in (GeneratorType, AsyncGeneratorType))


def _is_in_progress(part: Any) -> bool:
    kind = type(part)
    if kind is not FunctionType:
        return bool(part.gi_running if kind is GeneratorType else kind is AsyncGeneratorType and part.ag_running)
    frame: FrameType | None = sys._getframe()
    while frame and frame.f_globals.get("__name__") != _CALLS_TOOLS:
        if frame.f_code is part.__code__:
            return True
        frame = frame.f_back
    return False
