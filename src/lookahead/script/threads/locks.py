"""The script's own locks and semaphores. Replay gives each to its threads in the recorded order."""

from __future__ import annotations

import _thread
import sys
from functools import partial

from lookahead.core import locks, marks
from lookahead.process.origin import is_called_by_script, is_users, other_threads
from lookahead.process.threads import are_green
from lookahead.script.boundary import stalls
from lookahead.script.patches import wrap
from lookahead.script.threads.waiting import sit_out, woke
from lookahead.transport import turns

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any

_MOST = 1000  # Times that one thread takes a lock between two of its calls. The rest of a busy loop is not recorded.


def _take(acquire: Callable[..., bool], blocking: Any, timeout: Any, forever: Any) -> bool:
    return take(acquire, blocking, timeout, forever) if is_called_by_script() else acquire(blocking, timeout)


def take(acquire: Callable[..., bool], blocking: Any = True, timeout: Any = -1, forever: Any = -1) -> bool:
    """Takes a lock in this thread's turn."""
    if not (gateway := _gateway()) or (scope := gateway.steps.scope.get()).is_unrecorded:
        return acquire(blocking, timeout)
    steps = gateway.steps
    order, strand = steps.order, steps.strands.current()
    strand.takings += 1
    if strand.takings > _MOST or not order.is_shared(strand) or (timeout != forever and not blocking):
        return acquire(blocking, timeout)
    is_tried = not blocking or timeout != forever
    recorded = steps.readings.recall("taken") if is_tried else None
    if recorded is False:
        woke(steps, is_new=True)
        return False
    wait = scope.number, strand.name, "lock", strand.next("lock", scope.number, strand.steps), strand.steps
    if recorded is True:
        blocking, timeout, is_tried = True, forever, False
    sit_out(order.await_lock(wait, scope.replaying))
    try:
        if not (is_taken := timeout == forever and acquire(False)):
            order.baton.rest()
            is_taken = acquire(blocking, timeout)
            if blocking and not is_taken and forever is not None:  # A semaphore's wait has been held already.
                is_taken = stalls.outwait(gateway, timeout, partial(acquire, True), subject=_lock_of(acquire))
    finally:
        order.leave(wait)
    if is_tried:
        if is_taken:
            steps.readings.wait_was_met("taken", steps.stop)
        steps.readings.note("taken", is_taken)
    order.note_lock(wait, scope.replaying) if is_taken else woke(steps, is_new=True)
    return is_taken


def _lock_of(acquire: Any) -> object:
    return acquire.args[0] if type(acquire) is partial else getattr(acquire, "__self__", None)


def _take_turn_at_pool(acquire: Callable[[], bool]) -> bool | None:
    """A replayed request takes none. It would hold it while it waits for its place, behind threads that want one."""
    if not (gateway := _gateway()) or (scope := gateway.steps.scope.get()).is_unrecorded:
        return acquire()
    readings, strand = gateway.steps.readings, gateway.steps.strands.current()
    if readings.recall(kind := f"no turn {strand.steps} {strand.next('turn', scope.number)}") is True:
        return False
    if scope.earlier and other_threads() and any(one.step.strand == strand.name for one in scope.earlier.left()):
        return None
    if not (is_taken := acquire()):
        readings.note(kind, True)
    return is_taken


class _Maker(type):
    """`threading.Lock` is a class from Python 3.13 on, so what takes its place is one too."""

    def __call__(cls) -> Any:
        return locks.Lock() if _is_wanted() else _thread.allocate_lock()

    def __instancecheck__(cls, instance: object) -> bool:
        return isinstance(instance, _thread.LockType)


def subclass_for_script(plain: Any, on_made: Callable[[Any], None], *methods: str) -> Any:
    """A class in C cannot be changed. This is one whose `methods` can, though libraries' instances keep the plain."""

    def make(cls: Any, /, *args: Any, **kwargs: Any) -> Any:
        if cls is kind and not _is_wanted():
            return plain.__new__(for_libraries, *args, **kwargs)
        on_made(made := plain.__new__(cls, *args, **kwargs))
        return made

    names = {"__module__": plain.__module__, "__slots__": (), **{name: getattr(plain, name) for name in methods}}
    kind = type(plain.__name__, (plain,), {**names, "__new__": make})
    for_libraries = type(plain.__name__, (kind,), names)
    return kind


def _gateway() -> stalls.Gateway | None:
    """Return the run's gateway, or None in a shadow, in a forked child and after the run's end."""
    gateway: stalls.Gateway | None = getattr(marks.runtime, "gateway", None)
    return None if gateway is None or gateway.steps.detached else gateway


def _is_wanted() -> bool:
    is_scripts = (frame := sys._getframe(1).f_back) is not None and is_users(frame.f_code.co_filename)
    return is_scripts and _gateway() is not None and not are_green()


def install(threading: Any) -> None:
    plain, locks.take, turns.on_record = threading.RLock, _take, _take_turn_at_pool

    def make_rlock(*args: Any, **kwargs: Any) -> Any:
        made = plain(*args, **kwargs)  # Python ignores arguments, warns of them or refuses them, by its version.
        return locks.RLock() if _is_wanted() else made

    make_rlock.__name__ = make_rlock.__qualname__ = "RLock"
    make_rlock.__module__, make_rlock.__doc__ = "threading", plain.__doc__
    threading.Lock, threading.RLock = _Maker("Lock", (), {"__module__": "threading"}), make_rlock

    def take_permit(acquire: Any, semaphore: Any, blocking: bool = True, timeout: float | None = None) -> Any:
        return locks.note_taking(semaphore, blocking, _take(partial(acquire, semaphore), blocking, timeout, None))

    wrap(threading.Semaphore, "acquire")(take_permit)
    wrap(threading.Semaphore, "__enter__")(take_permit)
