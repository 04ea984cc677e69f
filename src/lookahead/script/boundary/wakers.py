"""Whether a call that has waited for a slot can be why nobody has set an event, filled a queue or freed a lock.

It can only if a thread or task that the call may have made late can get at that object, through its variables and the
globals that its code names.
"""

from __future__ import annotations

import gc
import sys
from collections.abc import Iterable, Iterator
from types import CodeType, FrameType, FunctionType, ModuleType
from typing import TYPE_CHECKING, Any
from weakref import WeakKeyDictionary

from lookahead.process import origin
from lookahead.script.boundary import flow

if TYPE_CHECKING:
    from lookahead.script.boundary.slot_waits import Times
    from lookahead.script.threads.strands import Strands

_MOST_OBJECTS = 200_000  # With more than these in reach, anything is taken to be.
_late_at: WeakKeyDictionary[object, object] = WeakKeyDictionary()
"""By task of a library: where it has waited for something late. One that ticks would search the heap each time."""
_RUNTIME = "lookahead.script."
_BLOCKING = {
    "Condition.wait",
    "Event.wait",
    "Semaphore.acquire",
    "Thread.join",
    "Lock.acquire",
    "RLock.acquire",
    "Races._getter.<locals>.get",
}


def may_be_late(subject: object, calls: list[Times], strands: Strands, waiter: object) -> bool:
    """`calls` are those that have waited. The `waiter` for the `subject` is a task, or a thread's identifier."""
    frames = list(_inward(waiter.get_coro())) if hasattr(waiter, "get_coro") else []
    if not frames or any(origin.is_users(frame.f_code.co_filename) for frame in frames):
        return _search(subject, calls, strands, waiter)
    place = [(frame.f_code, frame.f_lasti) for frame in frames]
    if _late_at.get(waiter) != place and _search(subject, calls, strands, waiter):
        _late_at[waiter] = place
    return _late_at.get(waiter) == place


def _search(subject: object, calls: list[Times], strands: Strands, waiter: object) -> bool:
    makers = [made for call in calls if (made := call.made()) is not None]
    first_end = min(call.ended for call in calls)
    main = sys.modules["threading"].main_thread().ident if any(call.makers == (0,) for call in calls) else None
    for who, frames in _stacks(waiter):
        if who == waiter:
            continue
        if (found := _in_reach(frames)) is None:
            return True
        if id(subject) not in found:
            continue
        if who == main or who in makers or any(id(made) in found for made in makers):
            return True
        if any(strand.started >= first_end for each in found.values() if (strand := strands.of(each))):
            return True  # It may have had to wait for that call's thread.
        if _awaits_another(who, frames, subject):
            return True
    return False


def _stacks(waiter: Any) -> list[tuple[Any, list[FrameType]]]:
    """Return the frames of each thread, and of each task."""
    with origin.all_frames() as innermost:
        stacks = [(ident, list(_outward(frame))) for ident, frame in innermost.items()]
    loops = [origin.variables(frame)["self"] for _, frames in stacks for frame in frames if _runs_loop(frame)]
    loops += [waiter.get_loop()] if hasattr(waiter, "get_loop") else []
    tasks = {task for loop in loops for task in sys.modules["asyncio"].all_tasks(loop)}
    here = sys._getframe()
    threads = [(ident, frames) for ident, frames in stacks if here not in frames]
    return [*threads, *((task, list(_inward(task.get_coro()))) for task in tasks)]


def _runs_loop(frame: FrameType) -> bool:
    return frame.f_code.co_qualname == "BaseEventLoop.run_forever"


def _outward(frame: FrameType | None) -> Iterator[FrameType]:
    while frame:
        yield frame
        frame = frame.f_back


def _inward(coroutine: Any) -> Iterator[FrameType]:
    while frame := getattr(coroutine, "cr_frame", None):
        yield frame
        coroutine = coroutine.cr_await


def _awaits_another(who: object, frames: list[FrameType], subject: object) -> bool:
    """Tell whether it is blocked on something else that a late thread or task may have to do first."""
    if any(frame.f_code.co_name == "sleep" for frame in frames):  # In a loop, it may be polling.
        users = (frame for frame in frames if origin.is_users(frame.f_code.co_filename))
        return any(flow.loop_of(flow.path_to(origin.place(frame))) for frame in users)
    if not isinstance(who, int):
        return getattr(who, "_fut_waiter", None) is not subject
    waits = (origin.variables(frame) for frame in frames if frame.f_code.co_qualname in _BLOCKING)
    awaited = [wait.get("self", wait.get("queue")) for wait in waits]
    return bool(awaited) and not any(subject in (each, getattr(each, "_plain", None)) for each in awaited)


def _in_reach(frames: list[FrameType]) -> dict[int, object] | None:
    """Return by id the objects that code in these frames can get at, or None if they are too many."""
    found: dict[int, object] = {}
    todo: list[Any] = []
    for frame in frames:
        if not str(frame.f_globals.get("__name__")).startswith(_RUNTIME):
            todo += _named_by(frame.f_code, frame.f_globals)
            todo += origin.variables(frame).values() if frame.f_code.co_name != "<module>" else ()
    loop = getattr(sys.modules.get("asyncio"), "AbstractEventLoop", ModuleType)
    while todo:
        kind = type(each := todo.pop())
        if id(each) in found or issubclass(kind, (str, int, float, ModuleType, FrameType, loop)):
            continue
        found[id(each)] = each
        if len(found) > _MOST_OBJECTS:
            return None
        if kind is FunctionType:
            todo += [each.__closure__, each.__defaults__, each.__kwdefaults__, vars(each)]
            todo += _named_by(each.__code__, each.__globals__)
        elif issubclass(kind, type):
            file = getattr(sys.modules.get(each.__module__), "__file__", None)
            todo += gc.get_referents(each) if file and origin.is_users(file) else ()
        elif not str(kind.__module__).startswith(_RUNTIME):
            todo += gc.get_referents(each)
    return found


def _named_by(code: CodeType, namespace: dict[str, Any]) -> Iterable[object]:
    """Return the globals that the user's code names, also in the user's other modules."""
    if not origin.is_users(code.co_filename):
        return ()
    names, namespaces, found = origin.names_in(code), [namespace], []
    for each in namespaces:
        found += (values := [each[name] for name in names if name in each])
        for inner in (vars(value) for value in values if type(value) is ModuleType):
            is_new = all(inner is not known for known in namespaces)
            namespaces += [inner] if is_new and (file := inner.get("__file__")) and origin.is_users(file) else []
    return found
