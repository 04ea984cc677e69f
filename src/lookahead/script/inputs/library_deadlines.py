"""Keeps the time that the runtime has cost out of the deadline of a library's loop that retries or polls.

Such a function reads a clock as it begins, sleeps between its tries, and compares later readings with the first. Those
are made earlier by the time lost since. Only a reading that is compared is, so whatever is logged or sent is true.
tenacity keeps its two readings in an object, so their difference is shortened instead.
"""

from __future__ import annotations

from lookahead.core.messages import LEAST_DELAY
from lookahead.process import origin
from lookahead.script.boundary.deadlines import Loop

TYPE_CHECKING = False
if TYPE_CHECKING:
    from types import CodeType, FrameType
    from typing import Any

    from lookahead.script.boundary.deadlines import Deadlines
    from lookahead.script.inputs.hooks import Recorder
    from lookahead.script.replay.steps import Steps

_MOST_LOOPS = 64  # That one strand has begun, and that are remembered.


def may_keep_one(code: CodeType) -> bool:
    """Tell whether this function of a library's sleeps, or is given a deadline by one that does."""
    names = *code.co_names, *code.co_varnames, *code.co_freevars
    return "deadline" in code.co_varnames[: code.co_argcount] or any("sleep" in name for name in names)


class Clock:
    """One clock, as such functions read it."""

    def __init__(self, recorder: Recorder) -> None:
        self._recorder = recorder

    def hold(self, frame: FrameType, reading: int) -> int:
        """Return what this frame is to get for a true reading, in nanoseconds."""
        loops, place = self._recorder.strands.current().loops, origin.place(frame)
        own = self._name(frame)
        if own in loops and loops[own].offset >= frame.f_lasti:  # Another call has the address of an earlier one.
            del loops[own]
        first = loops.get(own)
        if not first and frame.f_back and "deadline" in frame.f_code.co_varnames[: frame.f_code.co_argcount]:
            first = loops.get(self._name(frame.f_back))
        elif not first:
            loops[own] = Loop(frame.f_lasti, reading)
            if len(loops) > _MOST_LOOPS:
                del loops[next(iter(loops))]
        if not first or (seconds := (reading - first.reading) / 1e9) < LEAST_DELAY:
            return reading
        with self._recorder.steps.quiet:
            from lookahead.script.boundary.comparisons import decisions_at

            if not decisions_at((place,)).are_any:
                return reading
        return reading - round(self._recorder.overdue.deadlines.lost_to_library(first, seconds) * 1e9)

    def _name(self, frame: FrameType) -> tuple[int, ...]:
        return object.__hash__(self), object.__hash__(frame.f_code), object.__hash__(frame)


def hold_tenacity(steps: Steps, deadlines: Deadlines, tenacity: Any) -> None:
    """stamina is built on it. Only a try that has failed comes here."""
    state: Any = getattr(tenacity, "RetryCallState", object)
    if type(plain := vars(state).get("seconds_since_start")) is not property:
        return

    def seconds_since_start(self: Any) -> float | None:
        if (seconds := plain.__get__(self)) is None:
            return None
        if vars(self).get("_lookahead_lost", (None,))[0] != seconds:
            loop = vars(self).setdefault("_lookahead_loop", Loop())
            self._lookahead_lost = seconds, deadlines.lost_to_library(loop, seconds)
        return float(seconds - self._lookahead_lost[1])

    steps.strands.keep_originals(state, "seconds_since_start")
    state.seconds_since_start = property(seconds_since_start)
