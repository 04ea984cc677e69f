"""Waits that a task gave up on, and that leave no other trace: for a slot or a turn, and trio's for a thread or a time.

Replay would end such a wait at once, or before its timeout, and the task would go on to what it never did. So it is
held there until it gives up again.
"""

from __future__ import annotations

import sys
from functools import wraps
from time import monotonic

from lookahead.core.marks import hide_runtime_frames
from lookahead.process.origin import is_users
from lookahead.record import facts
from lookahead.script.threads.waiting import await_out
from lookahead.transport import trios_deadline

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Iterator
    from typing import Any

    from lookahead.script.replay.steps import Steps

GRACE = 2.0
"""Seconds that a replay allows the script to give up where it did, beyond the time that it took."""

_SOON = 0.1


def patience(steps: Steps, began: float) -> float:
    """For how long a replay has to wait for the script to give up again, or 0 if a stop may have been the cause."""
    return 0.0 if steps.has_had_signal else monotonic() - began


def held_until(began: float, seconds: float, deadline: float = 0.0) -> float:
    """For a wait with that `patience`, and a timeout at `deadline`.

    A stop does not come again, and to wait for it would run out a timeout that the run never met. A timeout that it did
    meet is among the recorded timers, for which the caller waits too.
    """
    return max(began + seconds, deadline) + GRACE if seconds else began + _SOON


class GiveUp:
    def __init__(self, steps: Steps, name: str) -> None:
        self._steps, self._kind = steps, facts.GAVE_UP.of(name)
        self._seconds: float | None = steps.facts.last(self._kind)

    @property
    def is_on_record(self) -> bool:
        return self._seconds is not None

    def note(self, began: float) -> None:
        """Record that the task has given up on a wait that `began` then."""
        if self._seconds is None and not self._steps.detached:
            self._steps.facts.note(self._kind, patience(self._steps, began))

    def hold(self, began: float) -> Iterator[None]:
        """Ends only if the script does not give up again, as when Ctrl-C had made it."""
        if self._seconds is not None:
            deadline = held_until(began, self._seconds, trios_deadline())
            while monotonic() < deadline or self._steps.order.awaits_timer():
                yield None
            self._seconds = None
            self._steps.facts.note(self._kind, None)


def install(steps: Steps, trio: Any) -> None:
    def follow(owner: Any, name: str) -> None:
        real = getattr(owner, name)

        @wraps(real)
        async def followed(*args: Any, **kwargs: Any) -> Any:
            scope, began, give_up = steps.scope.get(), monotonic(), None
            if not (steps.detached or scope.is_unrecorded) and _is_for_script(sys._getframe(1)):
                task = trio.lowlevel.current_task().name
                number = steps.strands.current().next(name, task, scope.number)
                give_up = GiveUp(steps, f"{name} {task} {scope.number} {number}")
            try:
                try:
                    return await real(*args, **kwargs)
                except trio.Cancelled:
                    if give_up:
                        give_up.note(began)
                    give_up = None
                    raise
                finally:
                    if give_up:
                        await await_out(give_up.hold(began))
            except BaseException as error:
                hide_runtime_frames(error)
                raise

        setattr(owner, name, followed)

    follow(trio.to_thread, "run_sync")
    follow(trio, "sleep")


def _is_for_script(frame: Any) -> bool:
    while frame and str(frame.f_globals.get("__name__")).startswith("anyio."):
        frame = frame.f_back
    return bool(frame and is_users(frame.f_code.co_filename))
