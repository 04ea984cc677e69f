"""Whether a tool's mark covers the request that a pass or a lane is about to send.

`S.body` follows the context, which tasks, threads and iterators can carry off. So each request has to show that it is
on the tool's own stack: in its thread, in its task or one that it is waiting for, and in no iterator that it was given.
"""

from __future__ import annotations

import sys
from collections.abc import Iterator
from types import FrameType
from typing import Any

from greenlet import getcurrent

from lookahead.core import iterators
from lookahead.core.tasks import is_awaited_by
from lookahead.shadow.source import is_interpreted
from lookahead.shadow.state import Body, S

_GENERATOR = 0x20 | 0x200
_RUNS_TOOLS = {
    "lookahead.shadow.tools": ("run_body",),
    "lookahead.shadow.lanes.runtime": ("call", "_generate", "_await"),
}


def covers(body: Body, is_lane: bool) -> bool:
    if S.thread is not body.thread or not is_awaited_by(body.tasks) or iterators.is_running(body.given, _frames()):
        return False
    # A pass interprets the generators that it makes, so one that runs natively is older than the tool call.
    return is_lane or not any((code := one.f_code).co_flags & _GENERATOR and is_interpreted(code) for one in _frames())


def _frames() -> Iterator[FrameType]:
    """Yield the frames between here and the innermost tool call, through the stacks of interpreted generators."""
    stack: Any = getcurrent()
    frame: FrameType | None = sys._getframe()
    while frame and (module := frame.f_globals.get("__name__", "")) != "lookahead.script.calls.wrappers":
        if frame.f_code.co_name in _RUNS_TOOLS.get(module, ()):
            return
        yield frame
        if not (frame := frame.f_back) and (stack := stack.parent) and stack.parent:  # The first is the script's.
            frame = stack.gr_frame
