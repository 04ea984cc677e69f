"""What a timer's setter is blocked on, as far as its stack tells.

Each function gives the threads, futures and tasks in question, or None if any strand may be the one to end the wait.
"""

from __future__ import annotations

import sys
from types import FunctionType

from lookahead.process.origin import all_frames, is_users, names_in, variables

TYPE_CHECKING = False
if TYPE_CHECKING:
    from types import FrameType
    from typing import Any

    from lookahead.script.threads.strands import Strand

_WAITS_FOR_STRANDS = "threading", "asyncio.", "uvloop", "lookahead.script.threads."
_WAITS_FOR_NO_STRAND = "asyncio.subprocess", "asyncio.base_subprocess", "asyncio.streams", "asyncio.threads"
_WAITS_FOR_OWN_REQUEST = "AsyncAnswer.head", "ClientResponse.start"  # The second is aiohttp's.
_BUILT_ON_CONDITIONS = "threading", "queue", "multiprocessing.pool"
_SETTERS = "Timer", "call_at", "call_later", "alarm", "setitimer"
SOURCE = "_lookahead_source"  # On a future that only passes another's result on: a weak reference to that one.


def by_thread(frame: FrameType | None) -> list[Any] | None:
    """For a thread that waits on a condition in this frame."""
    while frame and _module(frame).startswith(("lookahead.", "threading")):
        frame = frame.f_back
    if not frame or _module(frame) != "concurrent.futures._base":
        return None
    return [frame.f_locals["self"]] if "self" in frame.f_locals else list(frame.f_locals["fs"])


def subject_of(frame: FrameType | None, condition: object) -> object:
    """Return the event, queue or other such thing that the script is waiting on through this condition."""
    while frame and _module(frame).startswith(("lookahead.", *_BUILT_ON_CONDITIONS)):
        if _module(frame) in _BUILT_ON_CONDITIONS:
            condition = variables(frame).get("self", condition)
        frame = frame.f_back
    return condition


def at_signal(frame: FrameType | None) -> list[Any] | None:
    """For the main thread, which a signal has found in this frame."""
    while frame and not is_users(frame.f_code.co_filename):
        if _module(frame).startswith(_WAITS_FOR_STRANDS):
            return by_thread(frame)
        frame = frame.f_back
    return []


def by_task(task: Any) -> tuple[list[Any] | None, object]:
    """For a task of asyncio's. This includes what those that it awaits are awaiting. With None comes the future."""
    found, seen, is_one_chain = [task], {task}, True
    for each in found:
        if (more := _next_behind(each)) is None:
            return None, each if is_one_chain else None
        found += set(more) - seen
        seen.update(more)
        is_one_chain &= len(more) == 1
    return [each for each in found[1:] if hasattr(each, "get_coro") or hasattr(each, "running")], None


def by_strand(strand: Strand) -> list[Any] | None:
    """For another thread or task than the present one."""
    if strand.is_task:
        return by_task(task)[0] if (task := strand.made()) else None
    with all_frames() as frames:
        return at_signal(frames[strand.thread]) if strand.thread in frames else None


def workers_behind(jobs: list[Any] | None, subject: Any) -> list[int]:
    """Return the ids of the child processes that a wait for these jobs, or on this subject, may be for."""
    if (processes := sys.modules.get("multiprocessing.process")) is None:
        return []
    found = [job for job in jobs or () if isinstance(job, processes.BaseProcess)]
    for pool in list(getattr(sys.modules.get("concurrent.futures.process"), "_threads_wakeups", ())):
        if any(item.future in (jobs or ()) for item in pool.pending_work_items.copy().values()):
            found += pool.processes.values()
    if type(subject).__module__ == "multiprocessing.pool":
        found += getattr(getattr(subject, "_pool", None), "_pool", ())
    elif type(subject).__module__ == "multiprocessing.connection":
        found += processes._children
    return [each.pid for each in found if isinstance(each, processes.BaseProcess)]


def sets_itself(callback: Any) -> bool:
    """Tell whether a timer's function, or one that it names, sets a timer again, as a heartbeat's does."""
    function = getattr(callback, "func", callback)
    names = (
        names_in(function.__code__)
        if hasattr(function, "__code__") and is_users(function.__code__.co_filename)
        else set()
    )
    namespaces = getattr(function, "__globals__", {}), vars(type(getattr(function, "__self__", None)))
    called = [each[name] for each in namespaces for name in names if type(each.get(name)) is FunctionType]
    return not names.union(*(names_in(each.__code__) for each in called)).isdisjoint(_SETTERS)


def race_of(task: Any, rival: object) -> FrameType | None:
    """Return the user's frame in which a task waits for the first of several to end, if `rival` is among them."""
    coroutine, users = task.get_coro(), None
    while frame := getattr(coroutine, "cr_frame", None):
        if _module(frame) == "asyncio.tasks" and frame.f_code.co_name == "_wait":
            return (
                users if frame.f_locals["return_when"] == "FIRST_COMPLETED" and rival in frame.f_locals["fs"] else None
            )
        coroutine, users = coroutine.cr_await, frame if is_users(frame.f_code.co_filename) else users
    return None


def _next_behind(future: Any) -> list[Any] | None:
    if hasattr(future, "_children"):  # That of `gather`.
        return list(future._children)
    if future.done() or hasattr(future, "running"):
        return []
    if source := getattr(future, SOURCE, bool)():
        return [source]
    if not hasattr(future, "get_coro"):
        return None
    coroutine = future.get_coro()
    while frame := getattr(coroutine, "cr_frame", None):
        if _module(frame) in _WAITS_FOR_NO_STRAND or frame.f_code.co_qualname in _WAITS_FOR_OWN_REQUEST:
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
