"""Whether a tool's mark covers the request that a pass or a lane is about to send.

`S.body` follows the context, which tasks, threads and iterators can carry off. So each request has to show that it is
on the tool's own stack: in its thread, in its task or one that it is waiting for, and in no iterator that it was given.
"""

from __future__ import annotations

import gc
import sys
from collections.abc import Iterator
from types import FrameType, FunctionType, ModuleType
from typing import Any

from greenlet import getcurrent

from lookahead.core import iterators
from lookahead.shadow.source import is_interpreted
from lookahead.shadow.state import Body, S, current_task
from lookahead.shadow.values import identity

_GENERATOR = 0x20 | 0x200
_MOST_LINKS = 2000
_RUNS_TOOLS = {
    "lookahead.shadow.tools": ("run_body",),
    "lookahead.shadow.lanes.runtime": ("call", "_generate", "_await"),
}


def covers(body: Body, is_lane: bool) -> bool:
    if S.thread is not body.thread or not is_awaited_by(body) or iterators.is_running(body.given, _frames()):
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


def is_awaited_by(body: Body) -> bool:
    """Whether the end of the running task, if there is one, would wake the tool. That goes by way of its callbacks."""
    links, seen = [task] if (task := current_task()) else [], set[int]()
    asyncio: Any = sys.modules.get("asyncio")
    for link in links:
        if any(link is own for own in body.tasks):
            return True
        if link is asyncio.base_events._run_until_complete_cb and _has_own_loop(task, body):
            return True
        if identity(link) not in seen and len(links) < _MOST_LINKS:
            seen.add(identity(link))
            links += _told_by(link, asyncio)
    return not links


def _has_own_loop(task: Any, body: Body) -> bool:
    """Whether the tool is running this task's loop, and not the other way round."""
    return not any(own and own.get_loop() is task.get_loop() for own in body.tasks)


def _told_by(link: Any, asyncio: Any) -> list[Any]:
    """A collection of tasks, such as a script keeps of those in the background, wakes none of them."""
    if issubclass(type(link), asyncio.Future):
        return [callback for callback, _ in link._callbacks or ()]
    if type(link) is FunctionType:
        return list(link.__closure__ or ())
    if hasattr(type(link), "__len__") or issubclass(type(link), type | ModuleType | asyncio.AbstractEventLoop):
        return []
    parts = gc.get_referents(link)
    return [*parts, *(field for part in parts if type(part) is dict for field in part.values())]
