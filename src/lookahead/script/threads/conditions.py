"""Waits on a `threading.Condition`, which lie under those on barriers, bounded queues and a `ThreadPool`'s results.

A timed one of the script's that ran out has a place in the recorded order. So on replay, whatever would have met it is
held back until it has run out again.
"""

from __future__ import annotations

import sys
from functools import partial

from lookahead.script.origin import is_users
from lookahead.script.patches import wrap

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from types import FrameType
    from typing import Any

    from lookahead.script.interfaces import Runtime

_PATIENCE = 10.0  # Beyond a wait's own timeout, for what had met it to happen again.
_GO_BETWEENS = frozenset({"threading", "queue", "multiprocessing.pool"}) | {
    f"lookahead.script.{name}" for name in ("patches", "ordering.blocking", "threads.conditions", "threads.races")
}
_RECORDERS = "_met", "_worker_met", "_timed"  # These record the outcome of the waits below them.


def install(runtime: Runtime, threading: Any) -> None:
    runtime.strands.keep_originals(threading.Condition, "wait", "wait_for")

    def rest_in(wait: Any, condition: Any, timeout: float | None) -> Any:
        order = runtime.order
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
        if runtime.detached:
            return wait(condition, timeout)
        if timeout is None or not _is_scripts(sys._getframe()):
            return rest_in(wait, condition, timeout)
        return _timed(runtime, condition, partial(rest_in, wait, condition), timeout)

    @wrap(threading.Condition, "wait_for")
    def _(wait_for: Any, condition: Any, predicate: Any, timeout: float | None = None) -> Any:
        if timeout is None or runtime.detached or not _is_scripts(sys._getframe()):
            return wait_for(condition, predicate, timeout)
        return _timed(runtime, condition, partial(wait_for, condition, predicate), timeout)


def _timed(runtime: Runtime, condition: Any, wait: Callable[[float], Any], timeout: float) -> Any:
    """It takes its time on replay too, since its callers compare the real clock with their deadlines."""
    was_met, asleep, name = runtime.recall("notified"), runtime.strands.asleep, runtime.strands.current().name
    if was_met is False:
        asleep.add(name)
    try:
        outcome = wait(timeout + _PATIENCE if was_met is True else timeout)
    finally:
        asleep.discard(name)
    if not isinstance(was_met, bool):
        runtime.note("notified", was_met := bool(outcome))
    if was_met:
        return outcome
    lock = condition._release_save()  # Those whose turn comes first may need it.
    try:
        runtime.woke(is_new=True)
    finally:
        condition._acquire_restore(lock)
    return outcome and False


def _is_scripts(frame: FrameType | None) -> bool:
    while frame and frame.f_globals.get("__name__") in _GO_BETWEENS:
        if frame.f_code.co_name in _RECORDERS:
            return False
        frame = frame.f_back
    return frame is not None and is_users(frame.f_code.co_filename)
