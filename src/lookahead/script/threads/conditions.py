"""Waits on a `threading.Condition`, which lie under those on barriers, bounded queues and a `ThreadPool`'s results.

A timed one of the script's that ran out has a place in the recorded order. So on replay, whatever would have met it is
held back until it has run out again. The script's own conditions give their locks in that order too.
"""

from __future__ import annotations

import sys
from contextlib import ExitStack, contextmanager
from functools import partial
from time import monotonic

from lookahead.core.locks import plain_acquire
from lookahead.process import origin
from lookahead.process.origin import is_users
from lookahead.script.patches import wrap
from lookahead.script.threads import library_timeouts, locks
from lookahead.script.threads.waiting import woke

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, Iterator
    from types import FrameType
    from typing import Any

    from lookahead.script.replay.steps import Steps

_PATIENCE = 10.0  # Beyond a wait's own timeout, for what had met it to happen again.
_SPENT = -1e-9  # `stalls` knows the rest of a deadline that it has held by its sign.
_STAND_INS = {f"lookahead.script.{name}" for name in ("patches", "ordering.blocking", "threads.conditions")}
_GO_BETWEENS = {*_STAND_INS, "lookahead.script.threads.races", "threading", "queue", "multiprocessing.pool"}
_RECORDERS = "_met", "_worker_met"  # These record the outcome of the waits below them.


def install(steps: Steps, threading: Any) -> None:
    steps.strands.keep_originals(threading.Condition, "__enter__", "wait", "wait_for")

    def rest_in(wait: Any, condition: Any, timeout: float | None) -> Any:
        order = steps.order
        order.baton.rest()
        if order.is_over:
            return wait(condition, timeout)
        order.consumers.waits(condition)
        try:
            return wait(condition, timeout)
        finally:
            order.consumers.waits(None)

    @wrap(threading.Condition, "wait")
    def _(wait: Any, condition: Any, timeout: float | None = None) -> Any:
        if steps.detached:
            return wait(condition, timeout)
        if timeout is not None and _is_scripts(sys._getframe()):
            return _timed(steps, condition, partial(rest_in, wait, condition), timeout)
        if timeout is not None:
            is_met = partial(rest_in, wait, condition, timeout)
            return library_timeouts.wait_in_order(steps, is_met, timeout, partial(_released, condition))
        outcome = rest_in(wait, condition, timeout)
        if _is_own(sys._getframe()):
            _take_again(steps, condition)
        return outcome

    @wrap(threading.Condition, "__enter__")
    def _(enter: Any, condition: Any) -> Any:
        acquire = _is_own(sys._getframe()) and plain_acquire(condition._lock)
        return locks.take(acquire) if acquire else enter(condition)

    @wrap(threading.Condition, "wait_for")
    def _(wait_for: Any, condition: Any, predicate: Any, timeout: float | None = None) -> Any:
        if timeout is None or steps.detached or not _is_scripts(sys._getframe()):
            return wait_for(condition, predicate, timeout)
        deadline = monotonic() + timeout  # Whether it has passed is taken from each wait's recorded outcome.
        while not (result := predicate()):
            if not condition.wait(max(_SPENT, deadline - monotonic())):
                return predicate()
        return wait_for(condition, lambda: result)  # It returns at once, and the wrappers below see the wait.


def _timed(steps: Steps, condition: Any, wait: Callable[[float], Any], timeout: float) -> Any:
    """One that ran out takes no time on replay, but for a queue's, which compares the real clock with its deadline."""
    was_met, asleep, name = steps.readings.recall("notified"), steps.strands.asleep, steps.strands.current().name
    if was_met is False:
        asleep.add(name)
        timeout *= "queue" in origin.modules()
    try:
        outcome = wait(timeout + _PATIENCE if was_met is True else timeout)
    finally:
        asleep.discard(name)
    if not isinstance(was_met, bool):
        if outcome:
            steps.readings.wait_was_met("notified", steps.stop)
        steps.readings.note("notified", was_met := bool(outcome))
    if _is_own(sys._getframe()):
        _take_again(steps, condition)
    elif not was_met:
        with _released(condition):
            woke(steps, is_new=True)
    return was_met and outcome


def _take_again(steps: Steps, condition: Any) -> None:
    """A wait has ended with the lock held, and that taking has a place in the order too."""
    with ExitStack() as stack:
        if not steps.order.is_over:
            stack.enter_context(_released(condition))
        locks.take(lambda *_: stack.close() or True)  # type: ignore[func-returns-value]


@contextmanager
def _released(condition: Any) -> Iterator[None]:
    """Those whose turn comes first may need the lock."""
    state = condition._release_save()
    try:
        yield
    finally:
        condition._acquire_restore(state)


def _is_own(frame: FrameType | None) -> bool:
    """Whether the script uses this condition itself, and not through a queue or the like."""
    while frame:
        if not (frame.f_code.co_qualname == "Condition.wait_for" or frame.f_globals.get("__name__") in _STAND_INS):
            return is_users(frame.f_code.co_filename)
        frame = frame.f_back
    return False


def _is_scripts(frame: FrameType | None) -> bool:
    while frame and frame.f_globals.get("__name__") in _GO_BETWEENS:
        if frame.f_code.co_name in _RECORDERS:
            return False
        frame = frame.f_back
    return frame is not None and is_users(frame.f_code.co_filename)
