"""What a timer's setter is blocked on, as far as its stack tells.

Each function gives the threads, futures and tasks in question, or None if any strand may be the one to end the wait.
"""

from __future__ import annotations

from lookahead.process.origin import is_users

TYPE_CHECKING = False
if TYPE_CHECKING:
    from types import FrameType
    from typing import Any

_WAITS_FOR_STRANDS = "threading", "asyncio.", "uvloop", "lookahead.script.threads."
_WAITS_FOR_NO_STRAND = "asyncio.subprocess", "asyncio.base_subprocess", "asyncio.streams", "asyncio.threads"


def by_thread(frame: FrameType | None) -> list[Any] | None:
    """For a thread that waits on a condition in this frame."""
    while frame and _module(frame).startswith(("lookahead.", "threading")):
        frame = frame.f_back
    if not frame or _module(frame) != "concurrent.futures._base":
        return None
    return [frame.f_locals["self"]] if "self" in frame.f_locals else list(frame.f_locals["fs"])


def at_signal(frame: FrameType | None) -> list[Any] | None:
    """For the main thread, which a signal has found in this frame."""
    while frame and not is_users(frame.f_code.co_filename):
        if _module(frame).startswith(_WAITS_FOR_STRANDS):
            return by_thread(frame)
        frame = frame.f_back
    return []


def by_task(task: Any) -> list[Any] | None:
    """For a task of asyncio's. This includes what those that it awaits are awaiting."""
    found, seen = [task], {task}
    for each in found:
        if (more := _next_behind(each)) is None:
            return None
        found += set(more) - seen
        seen.update(more)
    return [each for each in found[1:] if hasattr(each, "get_coro")]


def _next_behind(future: Any) -> list[Any] | None:
    if hasattr(future, "_children"):  # That of `gather`.
        return list(future._children)
    if future.done():
        return []
    if not hasattr(future, "get_coro"):
        return None
    coroutine = future.get_coro()
    while frame := getattr(coroutine, "cr_frame", None):
        if _module(frame) in _WAITS_FOR_NO_STRAND:
            return []
        if _module(frame) == "asyncio.tasks":
            if frame.f_code.co_name == "sleep":
                return []
            if frame.f_code.co_name == "_wait":
                return list(frame.f_locals["fs"])
            if hasattr(inner := frame.f_locals.get("fut"), "done"):  # In `wait_for`.
                return [inner]
        coroutine = coroutine.cr_await
    return [waiter] if (waiter := getattr(future, "_fut_waiter", None)) else None


def _module(frame: FrameType) -> str:
    return str(frame.f_globals.get("__name__"))
